package tideline

import (
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tideline.example/tideline/tidelinepb"
)

type scheduledAnswer struct {
	time   time.Duration
	answer *pb.Answer
}

// A simulation runs a dispatcher in virtual time. Each node confirms every send after its latency.
type simulation struct {
	*dispatcher
	now       time.Duration
	latencies map[string]time.Duration
	// A request, but not a probe, blocks its connection for this long.
	transferTime time.Duration
	// This delays all answers on the connection that gets the requests.
	backlogDelay time.Duration
	// This node accepts no further connection.
	deadName string
	// The connections accept no further batch from the queue.
	isBlocked bool
}

type simulatedConnection struct {
	simulation *simulation
	endpoint   *endpoint
	answers    []scheduledAnswer
}

func (c *simulatedConnection) isWritable() bool { return !c.simulation.isBlocked }
func (c *simulatedConnection) close()           {}

func (c *simulatedConnection) writeBatch(encoded []byte) {
	batch := &pb.ExecuteBatch{}
	if err := proto.Unmarshal(encoded, batch); err != nil {
		panic(err)
	}
	for _, send := range batch.Transactions {
		answerTime := c.simulation.now + c.simulation.latencies[c.endpoint.name]
		if c.endpoint == c.simulation.current {
			answerTime += c.simulation.backlogDelay
		}
		if !isProbeTag(send.Tag) {
			answerTime += c.simulation.transferTime
		}
		c.answers = append(c.answers, scheduledAnswer{answerTime, &pb.Answer{Tag: send.Tag, Outcome: pb.Outcome_COMMITTED}})
	}
}

func newSimulation() *simulation {
	s := &simulation{latencies: map[string]time.Duration{"near:1": 70 * time.Millisecond, "far:1": 150 * time.Millisecond}}
	options := Options{FailoverTimeout: time.Second}
	open := func(e *endpoint) connection { return &simulatedConnection{simulation: s, endpoint: e} }
	s.dispatcher = newDispatcher(newEndpointSet([]string{"near:1", "far:1"}, options, open), options)
	return s
}

func (s *simulation) submitWrite() *request {
	r, _ := newRequest(NewTransaction().Add("ann", "balance", 1), &requestOptions{}, nil)
	s.submitRequest(r, time.Minute, s.now)
	return r
}

// advanceTime submits writeCount requests per tick, and returns the result of the last tick.
func (s *simulation) advanceTime(duration time.Duration, writeCount int) (needsTick bool) {
	for end := s.now + duration; s.now < end; s.now += tickInterval {
		for index := 0; index < writeCount; index++ {
			s.submitWrite()
		}
		needsTick = s.handleTick(s.now)
		for _, e := range append(s.endpoints, s.secondConnection) {
			c, isConnected := e.connection.(*simulatedConnection)
			for e.isOpen = isConnected && (e.isOpen || e.name != s.deadName); isConnected && len(c.answers) > 0 && c.answers[0].time <= s.now; {
				s.handleAnswers(e, []*pb.Answer{c.answers[0].answer}, s.now)
				c.answers = c.answers[1:]
			}
		}
	}
	return needsTick
}

func expectEqual(t *testing.T, actual, expected any) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("got %v, expected %v", actual, expected)
	}
}

func TestEndpointChoiceFollowsLatency(t *testing.T) {
	s := newSimulation()
	for _, step := range []struct {
		nearLatency, farLatency, duration time.Duration
		expected                          string
	}{
		{70, 150, 3000, "near:1"},
		// The whole cluster is slow.
		{800, 700, 5000, "near:1"},
		{70, 150, 9000, "near:1"},
		{800, 150, 2000, "far:1"},
		{800, 150, 9000, "far:1"},
		{70, 150, 1900, "far:1"},
		{70, 150, 2000, "near:1"},
		{60_000, 150, 1100, "far:1"},
	} {
		s.latencies["near:1"], s.latencies["far:1"] = step.nearLatency*time.Millisecond, step.farLatency*time.Millisecond
		s.advanceTime(step.duration*time.Millisecond, 1)
		if s.current.name != step.expected {
			t.Fatalf("at %v the current endpoint is %s, expected %s", s.now, s.current.name, step.expected)
		}
	}
}

func TestDeadNodeIsLeftBeforeTheFailoverTimeout(t *testing.T) {
	s := newSimulation()
	s.advanceTime(time.Second, 1)
	s.latencies["near:1"], s.deadName = time.Hour, "near:1"
	s.advanceTime(650*time.Millisecond, 1)
	expectEqual(t, []any{s.current.name, len(s.endpoints[0].sends)}, []any{"far:1", 0})
}

func TestOwnBacklogCausesNoFailover(t *testing.T) {
	s := newSimulation()
	s.backlogDelay = 800 * time.Millisecond
	for second := 0; second < 10; second++ {
		s.advanceTime(time.Second, 1)
		expectEqual(t, s.current.name, "near:1")
	}
}

func TestTransferLongerThanTheFailoverTimeoutFinishes(t *testing.T) {
	s := newSimulation()
	s.transferTime = 7 * time.Second
	r := s.submitWrite()
	s.advanceTime(13*time.Second, 0)
	expectEqual(t, []any{r.isFinished, r.sendCount}, []any{true, 3})
}

func TestIdleClientNeedsNoTicksAndOneConnection(t *testing.T) {
	s := newSimulation()
	s.latencies["near:1"] = time.Hour
	s.advanceTime(2*time.Second, 1)
	expectEqual(t, s.advanceTime(6*time.Second, 0), false)
	expectEqual(t, []bool{s.endpoints[0].isOpen, s.endpoints[1].isOpen}, []bool{false, true})
}

func TestEndpointKeepsItsAddressWhileTheNameHasIt(t *testing.T) {
	s := newSimulation()
	s.assignAddresses("near:1", []string{"a", "b", "c"})
	s.assignAddresses("near:1", []string{"c", "d"})
	var addresses []string
	for _, e := range s.endpoints {
		addresses = append(addresses, e.name+"="+e.address)
	}
	expectEqual(t, addresses, []string{"near:1=d", "near:1=", "near:1=c", "far:1="})
}

func TestPinRenewalPassesTheBacklog(t *testing.T) {
	s := newSimulation()
	s.isBlocked = true
	write := s.submitWrite()
	renewal, _ := newRequest(&Transaction{}, &requestOptions{}, &pb.ReadOptions{Mode: pb.ReadOptions_PINNED})
	s.submitRequest(renewal, time.Minute, s.now)
	s.advanceTime(100*time.Millisecond, 0)
	if write.sendCount != 0 || renewal.sendCount != 1 {
		t.Errorf("the write has %d sends and the renewal %d; expected 0 and 1", write.sendCount, renewal.sendCount)
	}
}

func TestOverloadEndsRequestsThatWaitForTheStream(t *testing.T) {
	s := newSimulation()
	s.advanceTime(time.Second, 1)
	s.transferTime = time.Minute
	s.advanceTime(tickInterval, 1000)
	s.isBlocked = true
	queued := s.submitWrite()
	refusal := &pb.Answer{Outcome: pb.Outcome_ABORTED, AbortReason: pb.AbortReason_OVERLOADED, Cause: pb.Cause_CAUSE_WORKER_QUEUE}
	for tick := 0; tick < 450; tick++ {
		expectEqual(t, queued.isFinished && tick < 300, false)
		s.advanceTime(tickInterval, 5)
		for _, answer := range []*pb.Answer{{Outcome: pb.Outcome_COMMITTED}, refusal} {
			for answer.Tag = range s.current.sends {
				break
			}
			s.handleAnswers(s.current, []*pb.Answer{answer}, s.now)
		}
	}
	expectEqual(t, []any{queued.isFinished, queued.sendCount == 0, queued.lastFailure.GetCause()}, []any{true, true, refusal.Cause})
}
