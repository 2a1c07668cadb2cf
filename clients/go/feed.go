package tideline

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "tideline.example/tideline/tidelinepb"
)

const (
	// A stream is replaced if it has no batch for this long plus the failover timeout.
	maxBatchInterval = 4 * time.Second
	// A large batch on a slow link cannot be told from silence, so the next stream waits this many times as long.
	batchTimeoutFactor = 4
	feedRetryDelay     = 200 * time.Millisecond
)

// The errors that ReadFeed wraps.
var (
	// ErrFeedUnavailable means that no archiver has served the feed in time. A later call may succeed.
	ErrFeedUnavailable = errors.New("tideline: the change feed is unavailable")
	// ErrFeedOutOfRange means that the archive lacks transactions after the cursor.
	ErrFeedOutOfRange = errors.New("tideline: the cursor is out of range")
	// ErrFeedRefused means that the options or the certificate are not valid.
	ErrFeedRefused = errors.New("tideline: the change feed was refused")
)

// FeedOptions selects the transactions of Client.ReadFeed. The zero value starts at the time of the call.
type FeedOptions struct {
	// Cursor is the cursor or token after which the feed starts. Without it, FromOldest starts at the oldest instant
	// of the archive.
	Cursor     []byte
	FromOldest bool
	// EndCursor is where the feed ends. Without it, UntilPresent ends the feed once it has everything that was
	// confirmed before the call.
	EndCursor    []byte
	UntilPresent bool
	// Unordered delivers transactions sooner, but not in stamp order. Those after the last cursor may arrive again.
	Unordered bool
	// These select the transactions that write a partition with the prefix that belongs to consumer ConsumerIndex.
	PartitionPrefix              string
	ConsumerIndex, ConsumerCount uint32
}

// A FeedChange is one write. A put has only Value, an add only Amount, and a delete neither.
type FeedChange struct {
	Partition, Item string
	Value           Value
	Amount          *int64
	// IsForeign means that FeedOptions does not select the partition.
	IsForeign bool
}

// A FeedTransaction is one confirmed transaction.
type FeedTransaction struct {
	// Stamp identifies the transaction. Compared as bytes, stamps give a serial order.
	Stamp     []byte
	RequestID string
	// Changes is ordered by partition and item.
	Changes []FeedChange
	// IsPrimary is true for exactly one of the consumers that get this transaction.
	IsPrimary bool
}

// A FeedBatch may have no transactions. Every selected one up to Cursor has been delivered.
type FeedBatch struct {
	Transactions []FeedTransaction
	Cursor       []byte
}

// ReadFeed calls consume with each batch of the change feed, at least once a second. After a failure, the feed
// continues at the last cursor. It returns nil at the end that options sets. Otherwise it returns the first error of
// consume or ctx, ErrClosed, or one of the errors above, such as after Options.Timeout without a stream.
func (c *Client) ReadFeed(ctx context.Context, options FeedOptions, consume func(FeedBatch) error) error {
	silenceTimeout := maxBatchInterval + c.options.FailoverTimeout
	reader := feedReader{
		client: c, consume: consume, silenceTimeout: silenceTimeout, batchTimeout: silenceTimeout,
		askedNodes: map[feedTarget]bool{},
		request: &pb.FeedRequest{
			Cursor: options.Cursor, FromOldest: options.FromOldest, EndCursor: options.EndCursor,
			UntilPresent: options.UntilPresent, Unordered: options.Unordered,
			PartitionPrefix: []byte(options.PartitionPrefix), ConsumerIndex: options.ConsumerIndex,
			ConsumerCount: options.ConsumerCount,
		},
	}
	return reader.readBatches(ctx)
}

// A feedTarget is the HOST:PORT of a node or an archiver, and the IP address of HOST if the client has chosen one.
type feedTarget struct{ name, address string }

// A feedReader is one call of ReadFeed. docs/internals/clients.md describes its loop, which all libraries share.
type feedReader struct {
	client                       *Client
	consume                      func(FeedBatch) error
	request                      *pb.FeedRequest
	silenceTimeout, batchTimeout time.Duration
	// Those that a node has named, and that have not been tried since.
	archivers  []string
	askedNodes map[feedTarget]bool
	// Since the last stream, or the last list before the timeout. A later list counts for all nodes.
	nodeAttemptCount int
	startTime        time.Time
}

// errRedirected ends the stream of a node that has named the archivers.
var errRedirected = errors.New("the node has named the archivers")

func (r *feedReader) readBatches(ctx context.Context) error {
	lastStreamTime := time.Now()
	r.startTime = lastStreamTime
	var failedCursor []byte
	for r.client.getStopError(ctx) == nil {
		clusterID, nodes := r.client.listFeedTargets()
		r.request.ClusterId = clusterID
		target, hasTarget := r.takeTarget(nodes)
		if !hasTarget {
			time.Sleep(feedRetryDelay)
			continue
		}
		hasBatch := false
		var stopError error
		err := r.readStream(ctx, target, func(batch *pb.FeedBatch) bool {
			if stopError = r.consume(decodeFeedBatch(batch)); stopError == nil {
				stopError = r.client.getStopError(ctx)
			}
			r.request.Cursor, hasBatch = batch.Cursor, true
			return stopError == nil
		})
		if stopError != nil || (err == io.EOF && hasBatch) {
			return stopError
		}
		if err == errRedirected && time.Since(lastStreamTime) < r.client.options.Timeout {
			r.nodeAttemptCount = 0
		} else if err == errRedirected {
			r.nodeAttemptCount += len(nodes)
		}
		if err == errRedirected || r.client.getStopError(ctx) != nil {
			continue
		}
		message := status.Convert(err).Message()
		switch status.Code(err) {
		case codes.OutOfRange:
			return fmt.Errorf("%w: %s", ErrFeedOutOfRange, message)
		case codes.InvalidArgument, codes.PermissionDenied, codes.Unauthenticated:
			return fmt.Errorf("%w: %s", ErrFeedRefused, message)
		case codes.Canceled:
			if message = "the server is silent"; hasBatch {
				r.adaptBatchTimeout(r.batchTimeout)
			}
		}
		// A stream that fails again at the same cursor does not restart the timeout.
		isUnavailable := status.Code(err) == codes.Unavailable
		if hasBatch && !(isUnavailable && bytes.Equal(failedCursor, r.request.Cursor)) {
			lastStreamTime, r.nodeAttemptCount = time.Now(), 0
			if isUnavailable {
				failedCursor = r.request.Cursor
			}
		}
		if time.Since(lastStreamTime) < r.client.options.Timeout {
			continue
		}
		// After the timeout it asks for a new list, which lacks the archivers that have stopped, and tries that.
		// It gives up at the end of that list, or once every node has failed.
		if r.nodeAttemptCount == 0 {
			r.archivers = nil
		}
		if len(r.archivers) == 0 && r.nodeAttemptCount >= len(nodes) {
			return fmt.Errorf("%w (%s: %s)", ErrFeedUnavailable, target.name, message)
		}
	}
	return r.client.getStopError(ctx)
}

// takeTarget returns false at the end of each round over the nodes.
func (r *feedReader) takeTarget(nodes []feedTarget) (feedTarget, bool) {
	if len(r.archivers) > 0 {
		name := r.archivers[0]
		r.archivers = r.archivers[1:]
		return feedTarget{name: name}, true
	}
	for _, node := range nodes {
		if !r.askedNodes[node] {
			r.askedNodes[node] = true
			r.nodeAttemptCount++
			return node, true
		}
	}
	r.askedNodes = map[feedTarget]bool{}
	return feedTarget{}, false
}

func (r *feedReader) adaptBatchTimeout(wait time.Duration) {
	r.batchTimeout = maxDuration(r.silenceTimeout, minDuration(batchTimeoutFactor*wait, maxTimeout))
}

func (c *Client) getStopError(ctx context.Context) error {
	select {
	case <-c.closed:
		return ErrClosed
	default:
		return ctx.Err()
	}
}

// readStream returns nil if handleBatch returns false, and io.EOF if the server ends the stream without an error.
func (r *feedReader) readStream(ctx context.Context, target feedTarget, handleBatch func(*pb.FeedBatch) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The first batch is always small.
	timer := time.AfterFunc(r.silenceTimeout, cancel)
	defer timer.Stop()
	address := target.name
	if _, port, _ := net.SplitHostPort(target.name); target.address != "" {
		address = net.JoinHostPort(target.address, port)
	}
	// The default dialer would use a proxy of the environment.
	dialDirectly := func(ctx context.Context, _ string) (net.Conn, error) {
		return (&net.Dialer{}).DialContext(ctx, "tcp", address)
	}
	channel, err := r.client.dialChannel(ctx, target.name, dialDirectly)
	if err != nil {
		return err
	}
	defer channel.Close()
	call, err := pb.NewFeedClient(channel).ReadFeed(ctx, r.request, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	if err != nil {
		return err
	}
	for {
		waitStart := time.Now()
		batch, err := call.Recv()
		timer.Stop()
		if err != nil {
			return err
		}
		if len(batch.ServerAddresses) > 0 {
			r.archivers = append(batch.ServerAddresses, r.archivers...)
			r.setStartTime(batch)
			return errRedirected
		}
		if !bytes.Equal(batch.Cursor, r.request.Cursor) {
			r.adaptBatchTimeout(time.Since(waitStart))
		}
		if !handleBatch(batch) {
			return nil
		}
		timer.Reset(r.batchTimeout)
	}
}

func decodeFeedBatch(batch *pb.FeedBatch) FeedBatch {
	transactions := make([]FeedTransaction, len(batch.Transactions))
	for index, transaction := range batch.Transactions {
		changes := make([]FeedChange, len(transaction.Changes))
		for changeIndex, change := range transaction.Changes {
			changes[changeIndex] = decodeFeedChange(change)
		}
		transactions[index] = FeedTransaction{transaction.Stamp, string(transaction.RequestId), changes, transaction.IsPrimary}
	}
	return FeedBatch{transactions, append([]byte(nil), batch.Cursor...)}
}

func decodeFeedChange(message *pb.FeedChange) FeedChange {
	change := FeedChange{Partition: string(message.Partition), Item: string(message.Item), IsForeign: message.IsForeign}
	switch effect := message.Effect.(type) {
	case *pb.FeedChange_BytesValue:
		change.Value = Bytes(effect.BytesValue)
	case *pb.FeedChange_IntegerValue:
		change.Value = Int(effect.IntegerValue)
	case *pb.FeedChange_Amount:
		change.Amount = &effect.Amount
	}
	return change
}

// The node read its clock before the batch arrived, so no delay makes the start late.
func (r *feedReader) setStartTime(batch *pb.FeedBatch) {
	ageUs := uint64(time.Since(r.startTime).Microseconds())
	advanceUs := ageUs
	for _, step := range batch.ClockSteps {
		if step.Age <= ageUs {
			advanceUs += step.Size
		}
	}
	if r.request.StartTime == 0 && batch.NodeTime > advanceUs {
		r.request.StartTime = batch.NodeTime - advanceUs
	}
}
