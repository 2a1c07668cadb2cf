package tideline

import (
	"context"
	"math/big"
	"time"

	pb "tideline.example/tideline/tidelinepb"
)

const (
	// A pin lasts 15 s, so it survives two lost renewals and a failover.
	pinRenewalInterval = 3750 * time.Millisecond
	maxOpenShardCount  = 16
)

// A Snapshot is one pinned state of all shards. Its methods return an error if a page fails, so a pass that returns
// nil is complete. If their context has no deadline, Options.Timeout applies to each page.
type Snapshot struct {
	client       *Client
	token        string
	shardCount   uint32
	stopRenewals context.CancelFunc
}

// A RowFilter selects the rows whose partition starts with PartitionPrefix and, unless Item is nil, whose item
// equals it.
type RowFilter struct {
	PartitionPrefix string
	Item            *string
}

// An ItemSum is the exact sum of IntegerCount integers. It omits BytesCount values that are bytes.
type ItemSum struct {
	Total                    *big.Int
	IntegerCount, BytesCount uint64
}

// PinSnapshot pins a snapshot with everything that was confirmed before the call. The caller must close it.
func (c *Client) PinSnapshot(ctx context.Context) (*Snapshot, error) {
	r := c.startSnapshotRequest(ctx, &pb.ReadOptions{Mode: pb.ReadOptions_FRESH})
	answer, err := c.awaitSnapshot(ctx, r)
	if err != nil {
		return nil, err
	}
	renewalContext, stopRenewals := context.WithCancel(context.Background())
	s := &Snapshot{c, string(answer.Token), answer.Page.GetShardCount(), stopRenewals}
	go s.renewPin(renewalContext)
	return s, nil
}

// Token returns a value for SnapshotOptions.Token.
func (s *Snapshot) Token() []byte { return []byte(s.token) }

// Close lets the cluster drop the snapshot 15 s later. It always returns nil.
func (s *Snapshot) Close() error {
	s.stopRenewals()
	return nil
}

// VisitRows calls visit for each selected row, until that returns an error. The rows of a partition are consecutive
// and ascending. Partitions are not sorted.
func (s *Snapshot) VisitRows(ctx context.Context, filter RowFilter, visit func(partition string, row Row) error) error {
	return s.visitPages(ctx, pb.PageQuery_ROWS, filter, func(page *pb.Page) error {
		for _, row := range page.Rows {
			value := decodeValue(row.BytesValue, row.IntegerValue)
			if err := visit(string(row.Partition), Row{string(row.Item), value}); err != nil {
				return err
			}
		}
		return nil
	})
}

// VisitPartitions calls visit once for each partition that has a selected row, until that returns an error.
func (s *Snapshot) VisitPartitions(ctx context.Context, filter RowFilter, visit func(partition string) error) error {
	return s.visitPages(ctx, pb.PageQuery_PARTITIONS, filter, func(page *pb.Page) error {
		for _, partition := range page.Partitions {
			if err := visit(string(partition)); err != nil {
				return err
			}
		}
		return nil
	})
}

// SumItem adds up item over all partitions that start with partitionPrefix.
func (s *Snapshot) SumItem(ctx context.Context, item, partitionPrefix string) (*ItemSum, error) {
	sum := &ItemSum{Total: new(big.Int)}
	err := s.visitPages(ctx, pb.PageQuery_SUM, RowFilter{partitionPrefix, &item}, func(page *pb.Page) error {
		sum.Total.Add(sum.Total, new(big.Int).Lsh(big.NewInt(page.SumHigh), 64))
		sum.Total.Add(sum.Total, new(big.Int).SetUint64(page.SumLow))
		sum.IntegerCount += page.IntegerCount
		sum.BytesCount += page.BytesCount
		return nil
	})
	if err != nil {
		return nil, err
	}
	return sum, nil
}

// startSnapshotRequest starts a request without operations.
func (c *Client) startSnapshotRequest(ctx context.Context, readOptions *pb.ReadOptions) *request {
	r, err := newRequest(&Transaction{}, &requestOptions{}, readOptions)
	if err != nil {
		r = &request{isFinished: true, hasEvents: make(chan struct{}, 1)}
		r.reportEvent(event{kind: finalEvent, err: err})
		return r
	}
	c.startRequest(ctx, r)
	return r
}

// awaitSnapshot returns an error for any other outcome, whose answer would otherwise count as an empty last page.
func (c *Client) awaitSnapshot(ctx context.Context, r *request) (*pb.Answer, error) {
	answer, err := c.awaitAnswer(ctx, r, &requestOptions{})
	if err == nil && answer.Outcome != pb.Outcome_SNAPSHOT {
		return nil, r.makeInterruptionError("a snapshot read has the outcome "+answer.Outcome.String(), nil)
	}
	return answer, err
}

func (s *Snapshot) startRead(ctx context.Context, query *pb.PageQuery) *request {
	return s.client.startSnapshotRequest(ctx, &pb.ReadOptions{Mode: pb.ReadOptions_PINNED, Token: s.Token(), Page: query})
}

func (s *Snapshot) renewPin(ctx context.Context) {
	ticker := time.NewTicker(pinRenewalInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.client.closed:
			return
		case <-ticker.C:
			// If the pin is lost, the next page reports it.
			s.startRead(ctx, nil)
		}
	}
}

func (s *Snapshot) visitPages(
	ctx context.Context, kind pb.PageQuery_Kind, filter RowFilter, visit func(*pb.Page) error,
) error {
	type pageRead struct {
		shard   uint32
		request *request
	}
	startPageRead := func(shard uint32, cursor []byte) pageRead {
		query := &pb.PageQuery{Kind: kind, Shard: shard, PartitionPrefix: []byte(filter.PartitionPrefix), Cursor: cursor}
		if filter.Item != nil {
			query.Item = append([]byte{}, *filter.Item...)
		}
		return pageRead{shard, s.startRead(ctx, query)}
	}
	var reads []pageRead
	defer func() {
		for _, read := range reads {
			s.client.cancelRequest(read.request, context.Canceled)
		}
	}()
	for nextShard := uint32(0); nextShard < s.shardCount || len(reads) > 0; {
		for ; nextShard < s.shardCount && len(reads) < maxOpenShardCount; nextShard++ {
			reads = append(reads, startPageRead(nextShard, nil))
		}
		read := reads[0]
		answer, err := s.client.awaitSnapshot(ctx, read.request)
		if err != nil {
			return err
		}
		if cursor := answer.Page.GetNextCursor(); len(cursor) == 0 {
			reads = reads[1:]
		} else if kind == pb.PageQuery_ROWS {
			// A partition may continue on the next page of its shard.
			reads[0] = startPageRead(read.shard, cursor)
		} else {
			reads = append(reads[1:], startPageRead(read.shard, cursor))
		}
		if err := visit(answer.Page); err != nil {
			return err
		}
	}
	return nil
}
