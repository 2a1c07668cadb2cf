//go:build !linux

package tideline

import "syscall"

func selectCongestionControl(_, _ string, _ syscall.RawConn) error { return nil }
