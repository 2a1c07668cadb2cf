package tideline

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "tideline.example/tideline/tidelinepb"
)

const maxResponseBytes = 32 << 20

func checkEndpointName(name string) error {
	host, port, _ := net.SplitHostPort(name)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" {
		return fmt.Errorf("tideline: endpoint %q is not HOST:PORT", name)
	}
	return nil
}

// batchCodec passes on the batches that the dispatcher has encoded.
type batchCodec struct{}

func (batchCodec) Name() string { return "proto" }

func (batchCodec) Marshal(batch any) ([]byte, error) { return batch.([]byte), nil }

func (batchCodec) Unmarshal(data []byte, batch any) error {
	return proto.Unmarshal(data, batch.(*pb.AnswerBatch))
}

// A stream is one ExecuteStream call on a TCP connection of its own. It passes its events to the dispatcher.
type stream struct {
	client   *Client
	endpoint *endpoint
	ctx      context.Context
	cancel   context.CancelFunc
	// The batches that gRPC has not accepted, which the client's mutex guards, and a signal that there are some.
	batches    [][]byte
	hasBatches chan struct{}
}

func (c *Client) openStream(e *endpoint) connection {
	s := &stream{client: c, endpoint: e, hasBatches: make(chan struct{}, 1)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	name := e.name
	c.startGoroutine(func() {
		err := s.runCall(name)
		code := status.Code(err)
		isDenied := code == codes.PermissionDenied || code == codes.Unauthenticated
		s.reportEvent(func(d *dispatcher, now time.Duration) { d.handleConnectionEnd(e, err.Error(), isDenied, now) })
	})
	return s
}

func (s *stream) isWritable() bool { return len(s.batches) == 0 }

func (s *stream) writeBatch(batch []byte) {
	s.batches = append(s.batches, batch)
	sendSignal(s.hasBatches)
}

func (s *stream) close() { s.cancel() }

// reportEvent calls handleEvent with the client's mutex held, unless the stream is closed.
func (s *stream) reportEvent(handleEvent func(d *dispatcher, now time.Duration)) {
	s.client.updateDispatcher(func(d *dispatcher, now time.Duration) {
		if s.ctx.Err() == nil {
			handleEvent(d, now)
			d.sendQueuedRequests(now)
		}
	})
}

// runCall returns why the stream has ended.
func (s *stream) runCall(name string) error {
	channel, err := s.openChannel(name)
	if err != nil {
		return err
	}
	defer channel.Close()
	stub := pb.NewTidelineClient(channel)
	description, err := stub.Describe(s.ctx, &pb.DescribeRequest{})
	if err != nil {
		return err
	}
	if s.client.options.DisableDiscovery {
		description.Nodes = nil
	}
	call, err := stub.ExecuteStream(s.ctx, grpc.MaxCallRecvMsgSize(maxResponseBytes), grpc.ForceCodec(batchCodec{}))
	if err != nil {
		return err
	}
	s.client.startGoroutine(func() { s.writeBatches(call) })
	s.reportEvent(func(d *dispatcher, _ time.Duration) { err = d.acceptDescription(s.endpoint, description) })
	for err == nil {
		var batch *pb.AnswerBatch
		if batch, err = call.Recv(); err == nil {
			s.reportEvent(func(d *dispatcher, now time.Duration) { d.handleAnswers(s.endpoint, batch.Answers, now) })
		}
	}
	return err
}

func (s *stream) openChannel(name string) (*grpc.ClientConn, error) {
	host, port, _ := net.SplitHostPort(name)
	addresses, err := net.DefaultResolver.LookupHost(s.ctx, host)
	if err != nil {
		return nil, err
	}
	var address string
	s.reportEvent(func(d *dispatcher, _ time.Duration) {
		d.assignAddresses(name, addresses)
		address = s.endpoint.address
	})
	if address == "" {
		return nil, fmt.Errorf("%s has fewer addresses than before", host)
	}
	var hasDialed atomic.Bool
	dialOnce := func(ctx context.Context, _ string) (net.Conn, error) {
		// Another connection could reach a node whose cluster id has not been checked.
		if hasDialed.Swap(true) {
			return nil, errors.New("the connection has ended")
		}
		dialer := net.Dialer{Control: selectCongestionControl}
		return dialer.DialContext(ctx, "tcp", net.JoinHostPort(address, port))
	}
	return s.client.dialChannel(s.ctx, name, dialOnce)
}

func (c *Client) dialChannel(
	ctx context.Context, name string, dial func(context.Context, string) (net.Conn, error),
) (*grpc.ClientConn, error) {
	// The package credentials/insecure is newer than the gRPC of Debian 12.
	security := grpc.WithInsecure()
	if config := c.options.TLS; config != nil {
		security = grpc.WithTransportCredentials(credentials.NewTLS(reloadTLSConfig(config)))
	}
	return grpc.DialContext(ctx, "passthrough:///"+name, security, grpc.WithContextDialer(dial))
}

func (s *stream) writeBatches(call pb.Tideline_ExecuteStreamClient) {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.hasBatches:
		}
		var batches [][]byte
		s.reportEvent(func(*dispatcher, time.Duration) { batches = s.batches })
		for _, batch := range batches {
			if call.SendMsg(batch) != nil {
				// Recv fails too, and has the status.
				return
			}
		}
		s.reportEvent(func(*dispatcher, time.Duration) {
			s.batches = append([][]byte(nil), s.batches[len(batches):]...)
		})
	}
}
