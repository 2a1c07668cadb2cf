package tideline

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
)

// LoadTLSConfig reads the PEM files that `tideline certificates` creates. The result trusts only that authority, and
// no server whose serial number caFile has in a line revoked_serial=HEX. A Client reads the files again for each
// connection. A node's certificate must name the host of its endpoint, or ServerName if the caller sets that.
func LoadTLSConfig(caFile, certificateFile, keyFile string) (*tls.Config, error) {
	for _, path := range []*string{&caFile, &certificateFile, &keyFile} {
		if absolutePath, err := filepath.Abs(*path); err == nil {
			*path = absolutePath
		}
	}
	latestConfig, err := readTLSFiles(caFile, certificateFile, keyFile)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	config := latestConfig.Clone()
	// crypto/tls has no callback for a client's RootCAs, and calls this one only in a server.
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		mutex.Lock()
		defer mutex.Unlock()
		newConfig, err := readTLSFiles(caFile, certificateFile, keyFile)
		if err != nil {
			// The files are unusable in the middle of a renewal.
			return addRevocations(latestConfig, caFile), nil
		}
		latestConfig = newConfig
		return latestConfig, nil
	}
	return config, nil
}

// reloadTLSConfig returns config with the current content of its files, if LoadTLSConfig has made it.
func reloadTLSConfig(config *tls.Config) *tls.Config {
	// The configuration of a server can have this callback too, but it lacks the other.
	if config.GetConfigForClient == nil || config.VerifyConnection == nil {
		return config
	}
	latest, err := config.GetConfigForClient(&tls.ClientHelloInfo{})
	if err != nil || latest == nil {
		return config
	}
	config = config.Clone()
	config.RootCAs, config.Certificates, config.VerifyConnection = latest.RootCAs, latest.Certificates, latest.VerifyConnection
	return config
}

func readTLSFiles(caFile, certificateFile, keyFile string) (*tls.Config, error) {
	authority, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("tideline: caFile: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("tideline: caFile %q has no PEM certificate", caFile)
	}
	revokedSerials, err := parseRevokedSerials(string(authority))
	if err != nil {
		return nil, fmt.Errorf("tideline: caFile %q %w", caFile, err)
	}
	certificate, err := tls.LoadX509KeyPair(certificateFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("tideline: certificateFile %q and keyFile %q: %w", certificateFile, keyFile, err)
	}
	verifyConnection := func(state tls.ConnectionState) error { return checkRevocation(state, revokedSerials) }
	return &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{certificate}, VerifyConnection: verifyConnection}, nil
}

// addRevocations returns a copy of previous that also applies the revocations of caFile, if that is readable.
func addRevocations(previous *tls.Config, caFile string) *tls.Config {
	authority, err := os.ReadFile(caFile)
	if err != nil {
		return previous
	}
	revokedSerials, err := parseRevokedSerials(string(authority))
	config := previous.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		// A malformed revocation could mean any server.
		if err != nil {
			return fmt.Errorf("tideline: caFile %q %w", caFile, err)
		}
		if err := checkRevocation(state, revokedSerials); err != nil {
			return err
		}
		return previous.VerifyConnection(state)
	}
	return config
}

func checkRevocation(state tls.ConnectionState, revokedSerials map[string]bool) error {
	if serial := state.PeerCertificates[0].SerialNumber; revokedSerials[serial.String()] {
		return fmt.Errorf("the server's certificate %X is revoked", serial)
	}
	return nil
}

var revocationPattern = regexp.MustCompile(`^revoked_serial=([0-9A-Fa-f]+)$`)

// parseRevokedSerials returns a set of decimal numbers.
func parseRevokedSerials(authority string) (map[string]bool, error) {
	serials := map[string]bool{}
	for _, line := range strings.Split(authority, "\n") {
		if !strings.Contains(line, "revoked_") {
			continue
		}
		match := revocationPattern.FindStringSubmatch(strings.Join(strings.Fields(line), ""))
		if match == nil {
			return nil, fmt.Errorf("has %q; expected revoked_serial=HEX", line)
		}
		serial, _ := new(big.Int).SetString(match[1], 16)
		serials[serial.String()] = true
	}
	return serials, nil
}
