// Package tideline is the Go client of Tideline, a geo-replicated transactional key-value store.
//
// A call returns a Result, or one of six errors. A *RejectedError, *AbortedError or *InvalidError means that the
// request had no effect. After an *UnknownError, *IDConflictError or *ExpiredError, its request id may have committed.
// IsFailure tells the two groups apart.
package tideline

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	pb "tideline.example/tideline/tidelinepb"
)

const tickInterval = 10 * time.Millisecond

// A Client batches the requests of all goroutines on one stream, resends them with the same request id until their
// deadline, and moves to another node when one fails. Create one per process.
type Client struct {
	options      Options
	creationTime time.Time
	hasRequests  chan struct{}
	closed       chan struct{}
	goroutines   sync.WaitGroup

	// mutex guards the following, and all requests and endpoints.
	mutex      sync.Mutex
	dispatcher *dispatcher
	isClosed   bool
}

// NewClient returns a client of the nodes at endpoints, each HOST:PORT, nearest first. It connects in the background.
func NewClient(endpoints []string, options Options) (*Client, error) {
	if len(endpoints) == 0 {
		return nil, errors.New("tideline: endpoints is empty")
	}
	for _, name := range endpoints {
		if err := checkEndpointName(name); err != nil {
			return nil, err
		}
	}
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	c := &Client{
		options: options, creationTime: time.Now(), hasRequests: make(chan struct{}, 1), closed: make(chan struct{}),
	}
	c.dispatcher = newDispatcher(newEndpointSet(endpoints, options, c.openStream), options)
	c.startGoroutine(c.runDispatcher)
	return c, nil
}

// Close ends the unfinished requests as if they had timed out, and disconnects. It always returns nil.
func (c *Client) Close() error {
	c.updateDispatcher(func(d *dispatcher, now time.Duration) {
		d.close(now)
		c.isClosed = true
		close(c.closed)
	})
	c.goroutines.Wait()
	return nil
}

// Execute runs the transaction, and waits until its outcome is confirmed. If ctx ends first, a transaction that has
// been sent may still commit, and the error is an *UnknownError.
func (c *Client) Execute(ctx context.Context, transaction *Transaction, options ...RequestOption) (*Result, error) {
	var settings requestOptions
	for _, applyOption := range options {
		applyOption(&settings)
	}
	r, err := newRequest(transaction, &settings, nil)
	if err != nil {
		return nil, err
	}
	return c.executeRequest(ctx, r, &settings)
}

// LookUp returns the stored outcome of requestID: a Result or a *RejectedError. If there is none yet, the error is an
// *UnknownError that wraps ErrNotFound. partition is one that stores the id, such as the IDPartition of an error.
func (c *Client) LookUp(ctx context.Context, partition, requestID string) (*Result, error) {
	r, err := newRequest(newLookUp(partition, requestID), &requestOptions{}, nil)
	if err != nil {
		return nil, err
	}
	r.requestID, r.idPartition, r.hasCallerID = requestID, partition, true
	return c.executeRequest(ctx, r, &requestOptions{})
}

// ReadSnapshot runs the gets, scans and checks of the transaction on a snapshot, which takes no locks.
func (c *Client) ReadSnapshot(ctx context.Context, transaction *Transaction, options SnapshotOptions) (*Result, error) {
	readOptions := &pb.ReadOptions{Mode: pb.ReadOptions_LOCAL, Token: options.Token}
	if options.Fresh {
		readOptions.Mode = pb.ReadOptions_FRESH
	}
	if options.MaxStaleness < 0 {
		return nil, &InvalidError{fmt.Sprintf("MaxStaleness is %v; it must not be negative", options.MaxStaleness)}
	}
	if options.MaxStaleness > 0 {
		// 0 would select the default.
		maxStaleness := maxDuration(minDuration(options.MaxStaleness, maxTimeout), time.Millisecond)
		readOptions.MaxStalenessMs = uint32(maxStaleness.Milliseconds())
	}
	r, err := newRequest(transaction, &requestOptions{}, readOptions)
	if err != nil {
		return nil, err
	}
	return c.executeRequest(ctx, r, &requestOptions{})
}

func (c *Client) executeRequest(ctx context.Context, r *request, options *requestOptions) (*Result, error) {
	c.startRequest(ctx, r)
	answer, err := c.awaitAnswer(ctx, r, options)
	if err != nil {
		return nil, err
	}
	return decodeAnswer(answer, r.requestID, r.idPartition)
}

func (c *Client) startRequest(ctx context.Context, r *request) {
	timeout := c.options.Timeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = time.Until(deadline)
	}
	err, now := ctx.Err(), time.Since(c.creationTime)
	c.mutex.Lock()
	if c.isClosed {
		err = ErrClosed
	}
	if err == nil {
		c.dispatcher.submitRequest(r, timeout, now)
	} else {
		c.dispatcher.interruptRequest(r, err.Error(), err)
	}
	c.mutex.Unlock()
	sendSignal(c.hasRequests)
}

// listFeedTargets returns the cluster id, if it is known, and the nodes, with the current one first. It also starts a
// check of the endpoints, so that a later call names a working one first.
func (c *Client) listFeedTargets() (clusterID string, nodes []feedTarget) {
	c.updateDispatcher(func(d *dispatcher, now time.Duration) {
		clusterID, d.lastActiveTime = d.clusterID, now
		// Without an id, a node of another cluster could answer first.
		if clusterID != "" {
			d.probeAll(now)
		}
		for _, e := range append([]*endpoint{d.current}, d.endpoints...) {
			nodes = append(nodes, feedTarget{e.name, e.address})
		}
	})
	sendSignal(c.hasRequests)
	return clusterID, nodes
}

func (c *Client) cancelRequest(r *request, err error) {
	c.updateDispatcher(func(d *dispatcher, _ time.Duration) { d.interruptRequest(r, err.Error(), err) })
}

// awaitAnswer runs the callbacks of options until r has finished.
func (c *Client) awaitAnswer(ctx context.Context, r *request, options *requestOptions) (*pb.Answer, error) {
	for {
		select {
		case <-r.hasEvents:
		case <-ctx.Done():
			c.cancelRequest(r, ctx.Err())
		}
		for _, e := range r.takeEvents() {
			switch {
			case e.kind == finalEvent:
				return e.answer, e.err
			case e.kind == provisionalEvent && options.onProvisional != nil:
				options.onProvisional(decodeAnswer(e.answer, r.requestID, r.idPartition))
			case e.kind == rollbackEvent && options.onRollback != nil:
				options.onRollback()
			}
		}
	}
}

// updateDispatcher calls update with the mutex held, unless the client is closed.
func (c *Client) updateDispatcher(update func(d *dispatcher, now time.Duration)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		update(c.dispatcher, time.Since(c.creationTime))
	}
}

func (c *Client) startGoroutine(run func()) {
	c.goroutines.Add(1)
	go func() {
		defer c.goroutines.Done()
		run()
	}()
}

// runDispatcher sends new requests, which share a batch if they arrive meanwhile, and supplies the ticks.
func (c *Client) runDispatcher() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	isTimerSet := true
	for {
		select {
		case <-c.closed:
			return
		case <-timer.C:
			isTimerSet = false
		case <-c.hasRequests:
		}
		c.updateDispatcher(func(d *dispatcher, now time.Duration) {
			if isTimerSet {
				d.sendQueuedRequests(now)
			} else if isTimerSet = d.handleTick(now); isTimerSet {
				timer.Reset(tickInterval)
			}
		})
	}
}
