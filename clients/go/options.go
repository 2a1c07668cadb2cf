package tideline

import (
	"crypto/tls"
	"fmt"
	"time"

	pb "tideline.example/tideline/tidelinepb"
)

// Options configures a Client. A zero field selects its default.
type Options struct {
	// ClusterID is the cluster_id of the cluster file. Nothing is sent to a node with another one. The default
	// is that of the first node that answers.
	ClusterID string
	// TLS is nil for plaintext connections. See LoadTLSConfig.
	TLS *tls.Config
	// Timeout bounds a call whose context has no deadline. The default is 10 s.
	Timeout time.Duration
	// FailoverTimeout is how long a node may confirm nothing before requests move to another. The default is 1 s.
	// A node that does not respond at all gets half of it.
	FailoverTimeout time.Duration
	// ResendBudget is how many requests that an overloaded cluster refused may wait for spare capacity. The default
	// is 30,000. Once a backlog has grown 3 to 12 s, none waits until the refusals stop. A bulk loader, which always
	// prefers to wait, sets math.MaxInt.
	ResendBudget int
	// DisableDiscovery keeps the client from failing over to nodes that only the cluster has named.
	DisableDiscovery bool
}

func (o *Options) applyDefaults() error {
	if o.Timeout < 0 || o.FailoverTimeout < 0 || o.ResendBudget < 0 {
		return fmt.Errorf("tideline: Timeout (%v), FailoverTimeout (%v) and ResendBudget (%d) must not be negative",
			o.Timeout, o.FailoverTimeout, o.ResendBudget)
	}
	if o.Timeout == 0 {
		o.Timeout = 10 * time.Second
	}
	if o.FailoverTimeout == 0 {
		o.FailoverTimeout = time.Second
	}
	if o.ResendBudget == 0 {
		o.ResendBudget = 30000
	}
	o.FailoverTimeout = minDuration(o.FailoverTimeout, maxTimeout)
	return nil
}

// A RequestOption configures one call of Client.Execute.
type RequestOption func(*requestOptions)

type requestOptions struct {
	requestID, idPartition *string
	idScope                pb.IdScope
	requestTime            uint64
	token                  []byte
	onProvisional          func(*Result, error)
	onRollback             func()
}

// WithRequestID sets the id under which the transaction applies at most once. Without it, each call generates
// one, so pass it whenever the program may repeat the call.
func WithRequestID(requestID string) RequestOption {
	return func(o *requestOptions) { o.requestID = &requestID }
}

// WithIDPartition names a partition that stores the request id. Set it if a repeat may share no written partition
// with the first send.
func WithIDPartition(partition string) RequestOption {
	return func(o *requestOptions) { o.idPartition = &partition }
}

// The scopes of a request id.
const (
	// ScopeGlobal, the default, means that no other request in the cluster has the id.
	ScopeGlobal = pb.IdScope_ID_SCOPE_GLOBAL
	// ScopePartition means that the id is unique only within the partition of WithIDPartition.
	ScopePartition = pb.IdScope_ID_SCOPE_PARTITION
)

// WithIDScope declares where the request id is unique.
func WithIDScope(scope pb.IdScope) RequestOption {
	return func(o *requestOptions) { o.idScope = scope }
}

// WithRequestTime states when the application created the request. Keep it the same in all calls. A cluster with
// a retention of request ids needs it unless the id is a UUIDv7, as generated ones are.
func WithRequestTime(requestTime time.Time) RequestOption {
	// On the wire, 0 selects the time of the id. A node refuses 1, like any other time before 2020.
	microseconds := uint64(1)
	if requestTime.UnixMicro() > 0 {
		microseconds = uint64(requestTime.UnixMicro())
	}
	return func(o *requestOptions) { o.requestTime = microseconds }
}

// WithToken orders the transaction after the request of another client that returned the token.
func WithToken(token []byte) RequestOption {
	return func(o *requestOptions) { o.token = token }
}

// OnProvisional reports that the transaction has executed, with a Result or a *RejectedError that may still be
// rolled back. The callback runs on the goroutine that called Execute.
func OnProvisional(callback func(*Result, error)) RequestOption {
	return func(o *requestOptions) { o.onProvisional = callback }
}

// OnRollback reports that the last provisional answer no longer holds. The callback runs on the goroutine that
// called Execute.
func OnRollback(callback func()) RequestOption {
	return func(o *requestOptions) { o.onRollback = callback }
}

// SnapshotOptions selects the snapshot of Client.ReadSnapshot. The zero value reads the nearest copies.
type SnapshotOptions struct {
	// Fresh selects a snapshot with everything that was confirmed before the call.
	Fresh bool
	// Token makes the snapshot include all that the token's request wrote or saw.
	Token []byte
	// MaxStaleness bounds the age of the commits that the snapshot may lack. The default is 2 s.
	MaxStaleness time.Duration
}
