package tideline

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"
)

// newUnansweredClient returns a client of a socket that never answers.
func newUnansweredClient(t *testing.T) *Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	expectEqual(t, err, nil)
	t.Cleanup(func() { listener.Close() })
	client, err := NewClient([]string{listener.Addr().String()}, Options{Timeout: time.Minute})
	expectEqual(t, err, nil)
	t.Cleanup(func() { client.Close() })
	return client
}

func TestInvalidArgumentIsReportedByExecute(t *testing.T) {
	client := newUnansweredClient(t)
	foreignRead := NewTransaction().Read("ann", "balance")
	var large Expression = Int(1)
	for index := 0; index < 100; index++ {
		large = Add(large, large)
	}
	for expected, transaction := range map[string]*Transaction{
		"another transaction":    NewTransaction().Get("ann", "hold").Put("ann", "copy", foreignRead),
		"more than 64 nodes":     NewTransaction().Check("ann", large),
		"a Read is not from":     NewTransaction().Check("ann", Read{}),
		"the value is <nil>":     NewTransaction().Put("ann", "balance", nil),
		"Limit is -1":            NewTransaction().Scan("ann", Range{Limit: -1}),
		"OnlyIf must follow":     NewTransaction().Delete("ann", "hold").OnlyIf(Int(1)).OnlyIf(Int(0)),
		"WithRequestID is empty": NewTransaction().Delete("ann", "hold"),
	} {
		_, err := client.Execute(context.Background(), transaction, WithRequestID(""))
		if !errors.As(err, new(*InvalidError)) || !strings.Contains(err.Error(), expected) {
			t.Errorf("got %v, expected an InvalidError with %q", err, expected)
		}
	}
}

func TestErrorWrapsWhatEndedTheCall(t *testing.T) {
	client := newUnansweredClient(t)
	expectError := func(ctx context.Context, expected error) {
		t.Helper()
		deposit := NewTransaction().Add("ann", "balance", 1)
		_, err := client.Execute(ctx, deposit)
		expectEqual(t, []bool{errors.Is(err, expected), IsFailure(err)}, []bool{true, true})
		_, err = client.Execute(ctx, deposit, WithRequestID("order-1"))
		expectEqual(t, []bool{errors.Is(err, expected), IsFailure(err)}, []bool{true, false})
	}
	ctx, cancel := context.WithCancel(context.Background())
	time.AfterFunc(20*time.Millisecond, cancel)
	expectError(ctx, context.Canceled)
	ctx, cancel = context.WithTimeout(context.Background(), 20*time.Millisecond)
	defer cancel()
	expectError(ctx, context.DeadlineExceeded)
	client.Close()
	expectError(context.Background(), ErrClosed)
}
