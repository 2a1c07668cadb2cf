package tideline

import (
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
	feedRetryDelay   = 200 * time.Millisecond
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

// FeedOptions selects the transactions of Client.ReadFeed. The zero value selects all that are confirmed after the call.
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
// consume or ctx, ErrClosed, or one of the errors above, such as after Options.Timeout without a batch.
func (c *Client) ReadFeed(ctx context.Context, options FeedOptions, consume func(FeedBatch) error) error {
	request := &pb.FeedRequest{
		Cursor: options.Cursor, FromOldest: options.FromOldest, EndCursor: options.EndCursor,
		UntilPresent: options.UntilPresent, Unordered: options.Unordered, ClusterId: c.options.ClusterID,
		PartitionPrefix: []byte(options.PartitionPrefix), ConsumerIndex: options.ConsumerIndex,
		ConsumerCount: options.ConsumerCount,
	}
	addresses, lastBatchTime, lastFailure := c.endpointNames, time.Now(), ""
	for {
		if len(addresses) == 0 {
			if time.Since(lastBatchTime) >= c.options.Timeout {
				return fmt.Errorf("%w (%s)", ErrFeedUnavailable, lastFailure)
			}
			time.Sleep(feedRetryDelay)
			addresses = c.endpointNames
		}
		address, hasBatch := addresses[0], false
		addresses = addresses[1:]
		var stopError error
		err := c.readFeedStream(ctx, address, request, func(batch *pb.FeedBatch) bool {
			addresses = append(batch.ServerAddresses, addresses...)
			if len(batch.ServerAddresses) == 0 {
				stopError = consume(decodeFeedBatch(batch))
				request.Cursor, lastBatchTime, hasBatch = batch.Cursor, time.Now(), true
			}
			return stopError == nil && c.getStopError(ctx) == nil
		})
		if stopError == nil && !(err == io.EOF && hasBatch) {
			stopError = c.getStopError(ctx)
		}
		if stopError != nil || (err == io.EOF && hasBatch) {
			return stopError
		}
		switch message := status.Convert(err).Message(); status.Code(err) {
		case codes.OutOfRange:
			return fmt.Errorf("%w: %s", ErrFeedOutOfRange, message)
		case codes.InvalidArgument, codes.PermissionDenied, codes.Unauthenticated:
			return fmt.Errorf("%w: %s", ErrFeedRefused, message)
		case codes.Canceled:
			lastFailure = address + ": the server is silent"
		default:
			if err != io.EOF {
				lastFailure = address + ": " + message
			}
		}
	}
}

func (c *Client) getStopError(ctx context.Context) error {
	select {
	case <-c.closed:
		return ErrClosed
	default:
		return ctx.Err()
	}
}

// readFeedStream returns nil if handleBatch returns false, and io.EOF if the server ends the stream without an error.
func (c *Client) readFeedStream(
	ctx context.Context, address string, request *pb.FeedRequest, handleBatch func(*pb.FeedBatch) bool,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silenceTimeout := maxBatchInterval + c.options.FailoverTimeout
	timer := time.AfterFunc(silenceTimeout, cancel)
	defer timer.Stop()
	// The default dialer would use a proxy of the environment.
	dialDirectly := func(ctx context.Context, _ string) (net.Conn, error) {
		return (&net.Dialer{}).DialContext(ctx, "tcp", address)
	}
	channel, err := c.dialChannel(ctx, address, dialDirectly)
	if err != nil {
		return err
	}
	defer channel.Close()
	call, err := pb.NewFeedClient(channel).ReadFeed(ctx, request, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	for err == nil {
		var batch *pb.FeedBatch
		batch, err = call.Recv()
		timer.Stop()
		if err == nil && !handleBatch(batch) {
			return nil
		}
		timer.Reset(silenceTimeout)
	}
	return err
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
