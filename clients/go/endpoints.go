package tideline

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tideline.example/tideline/tidelinepb"
)

const (
	lookUpsPerProbe           = 4
	maxDiscoveredNodesPerSite = 2
	// The following are multiples of the failover timeout.
	// A preferred endpoint gets the requests back after it has been healthy for this long.
	returnTimeouts = 2
	// Connections that only probes have used, and the timer of a client without requests, last this long.
	idleTimeouts = 5
	// A connection that delivers no message for this long is replaced, even if no other endpoint works.
	silenceTimeouts = 10
)

// A connection is one stream to a node. Its methods do not block.
type connection interface {
	isWritable() bool
	// writeBatch buffers an encoded ExecuteBatch, also if the connection is not writable.
	writeBatch(batch []byte)
	// close ends the stream, which then reports no further event.
	close()
}

// An endpoint is one address of a name.
type endpoint struct {
	// HOST:PORT as the caller or the cluster gave it, and the IP address that HOST last resolved to.
	name, address string
	// The name is from a ClusterDescription.
	isDiscovered bool
	connection   connection
	// The node has shown the expected cluster id on this connection.
	isOpen bool
	// The requests that await their final answer, by tag.
	sends map[uint64]*request
	// Why a connection has ended since the last confirmation.
	failure string

	// Since when a confirmation, the confirmation of a probe, and any message are due.
	unconfirmedSince, probedSince, silentSince time.Duration
	// Only then is silence not due to the client's own backlog.
	awaitsSecondConnection         bool
	slowSince, healthySince        time.Duration
	confirmationTime               time.Duration
	nextConnectTime, nextProbeTime time.Duration
	// When the last confirmed probe was sent, and the moving average of the latency of probes.
	confirmedProbeTime, probeLatency time.Duration
}

// resetState gives the endpoint the state of one that has never connected.
func (e *endpoint) resetState() *endpoint {
	*e = endpoint{
		name: e.name, address: e.address, isDiscovered: e.isDiscovered, sends: map[uint64]*request{},
		unconfirmedSince: never, probedSince: never, silentSince: never, slowSince: never, healthySince: never,
		confirmationTime: -never, confirmedProbeTime: -never,
	}
	return e
}

func (e *endpoint) expectAnswer(now time.Duration) {
	e.unconfirmedSince = minDuration(e.unconfirmedSince, now)
	e.silentSince = minDuration(e.silentSince, now)
}

// getStallDuration returns for how long a confirmation has been due. Silence may count twice.
func (e *endpoint) getStallDuration(now time.Duration) time.Duration {
	if !e.awaitsSecondConnection || now < e.silentSince {
		return now - e.unconfirmedSince
	}
	return maxDuration(now-e.unconfirmedSince, 2*(now-e.silentSince))
}

func (e *endpoint) writeBatch(batch []byte, now time.Duration) {
	e.expectAnswer(now)
	e.connection.writeBatch(batch)
}

func (e *endpoint) getProbeDelay(now time.Duration) time.Duration {
	return maxDuration(e.probeLatency, now-e.probedSince)
}

func (e *endpoint) describeState() string {
	if e.failure != "" {
		return e.name + ": " + e.failure
	}
	if e.isOpen {
		return e.name + " is connected"
	}
	return e.name + " has not accepted the connection"
}

// The tag of a request is even. That of a probe is odd, and holds the time at which it was sent.
func makeProbeTag(now time.Duration) uint64 { return uint64(now)<<1 | 1 }
func isProbeTag(tag uint64) bool            { return tag&1 == 1 }

// An endpointSet chooses the endpoint that gets the requests, by the rules of docs/internals/clients.md. It is a
// state machine without I/O.
type endpointSet struct {
	// In order of preference.
	endpoints []*endpoint
	current   *endpoint
	// Another connection to the current node, which tells a slow node from a backlog of this client's own requests.
	secondConnection *endpoint
	clusterID        string
	failoverTimeout  time.Duration
	// All endpoints are probed until this time.
	probeAllUntil  time.Duration
	openConnection func(*endpoint) connection
}

func newEndpointSet(names []string, options Options, open func(*endpoint) connection) *endpointSet {
	s := &endpointSet{
		clusterID: options.ClusterID, failoverTimeout: options.FailoverTimeout, probeAllUntil: -never,
		openConnection: open,
	}
	for _, name := range names {
		s.addName(name, false)
	}
	s.current, s.secondConnection = s.endpoints[0], new(endpoint).resetState()
	return s
}

func (s *endpointSet) findEndpoint(matches func(*endpoint) bool) *endpoint {
	for _, e := range s.endpoints {
		if matches(e) {
			return e
		}
	}
	return nil
}

func (s *endpointSet) addName(name string, isDiscovered bool) {
	if s.findEndpoint(func(e *endpoint) bool { return e.name == name }) == nil {
		s.endpoints = append(s.endpoints, (&endpoint{name: name, isDiscovered: isDiscovered}).resetState())
	}
}

// assignAddresses gives each address of name an endpoint. An endpoint that is left over has no address.
func (s *endpointSet) assignAddresses(name string, addresses []string) {
	isResolved := map[string]bool{}
	for _, address := range addresses {
		isResolved[address] = true
	}
	lastIndex := 0
	for index, e := range s.endpoints {
		if e.name == name {
			lastIndex = index
			if !isResolved[e.address] {
				e.address = ""
			}
		}
	}
	for _, address := range addresses {
		if s.findEndpoint(func(e *endpoint) bool { return e.name == name && e.address == address }) != nil {
			continue
		}
		unassigned := s.findEndpoint(func(e *endpoint) bool { return e.name == name && e.address == "" })
		if unassigned == nil {
			unassigned = (&endpoint{name: name, isDiscovered: s.endpoints[lastIndex].isDiscovered}).resetState()
			lastIndex++
			s.endpoints = append(s.endpoints[:lastIndex], append([]*endpoint{unassigned}, s.endpoints[lastIndex:]...)...)
		}
		unassigned.address = address
	}
}

// acceptDescription opens e, unless its node is of another cluster, and adopts the node's list of the other nodes.
func (s *endpointSet) acceptDescription(e *endpoint, description *pb.ClusterDescription) error {
	if description.ClusterId == "" || description.ApiVersion < 1 {
		return fmt.Errorf("the node has version %q; this library needs 0.3.0 or later", description.Version)
	}
	if s.clusterID != "" && description.ClusterId != s.clusterID {
		return fmt.Errorf("the node belongs to cluster %s, not %s", description.ClusterId, s.clusterID)
	}
	s.clusterID, e.isOpen = description.ClusterId, true
	isListed := map[string]bool{}
	nodeCounts := map[string]int{}
	for _, node := range description.Nodes {
		nodeCounts[node.Site]++
		if nodeCounts[node.Site] <= maxDiscoveredNodesPerSite && checkEndpointName(node.ClientAddress) == nil {
			isListed[node.ClientAddress] = true
			s.addName(node.ClientAddress, true)
		}
	}
	var retained []*endpoint
	for _, other := range s.endpoints {
		if !other.isDiscovered || isListed[other.name] || other.connection != nil || other == s.current {
			retained = append(retained, other)
		}
	}
	s.endpoints = retained
	return nil
}

// closeConnection requires that e has no sends.
func (s *endpointSet) closeConnection(e *endpoint, failure string, now time.Duration) {
	e.connection.close()
	e.resetState()
	e.failure, e.nextConnectTime = failure, now+minDuration(s.failoverTimeout, time.Second)/4
}

// recordConfirmation takes an answer that the node can only have given while it reaches the cluster.
func (s *endpointSet) recordConfirmation(e *endpoint, tag uint64, now time.Duration) {
	e.unconfirmedSince, e.confirmationTime, e.failure = never, now, ""
	if !isProbeTag(tag) {
		if now-e.sends[tag].sendTime >= s.getProbeInterval() {
			s.probeAll(now)
		}
	} else if probeTime := time.Duration(tag >> 1); probeTime > e.confirmedProbeTime {
		if probeTime-e.confirmedProbeTime > s.failoverTimeout {
			e.probeLatency = now - probeTime
		}
		e.probeLatency = (e.probeLatency + now - probeTime) / 2
		e.confirmedProbeTime, e.probedSince = probeTime, never
	}
}

func (s *endpointSet) getProbeInterval() time.Duration { return s.failoverTimeout / 3 }

func (s *endpointSet) probeAll(now time.Duration) { s.probeAllUntil = now + s.failoverTimeout }

func (s *endpointSet) isConfirming(e *endpoint, now time.Duration) bool {
	return maxDuration(now-e.confirmationTime, e.getStallDuration(now)) < s.failoverTimeout
}

func (s *endpointSet) hasFailed(e *endpoint, now time.Duration) bool {
	return e.failure != "" || maxDuration(e.getStallDuration(now), now-e.slowSince) >= s.failoverTimeout
}

// findAlternative returns another healthy endpoint, or nil. Successive values of attempt select each in turn.
func (s *endpointSet) findAlternative(attempt int, now time.Duration) *endpoint {
	s.probeAll(now)
	var others []*endpoint
	for _, e := range s.endpoints {
		if e != s.current && e.healthySince != never {
			others = append(others, e)
		}
	}
	if len(others) == 0 {
		return nil
	}
	return others[attempt%len(others)]
}

// updateConnections chooses the current endpoint, and opens, probes and closes connections.
func (s *endpointSet) updateConnections(now time.Duration, isIdle bool) {
	s.updateHealth(now)
	if next := s.chooseEndpoint(now); next != nil {
		s.current = next
	}
	if s.current.failure != "" || now-s.current.unconfirmedSince >= s.getProbeInterval() {
		s.probeAll(now)
	}
	isPreferred := s.current != s.endpoints[0]
	for _, e := range s.endpoints {
		needsProbe := !isIdle && (isPreferred || now < s.probeAllUntil)
		isUnused := isIdle || !isPreferred && now-s.probeAllUntil >= idleTimeouts*s.failoverTimeout
		switch {
		case e.connection == nil:
			if (needsProbe || e == s.current && !isIdle) && now >= e.nextConnectTime {
				e.connection = s.openConnection(e)
				e.expectAnswer(now)
			}
		case isUnused && e != s.current && len(e.sends) == 0:
			s.closeConnection(e, e.failure, now)
		case needsProbe && e.isOpen && now >= e.nextProbeTime:
			s.sendProbe(e, now)
		}
		isPreferred = isPreferred && e != s.current
	}
	s.updateSecondConnection(now, isIdle)
}

func (s *endpointSet) updateSecondConnection(now time.Duration, isIdle bool) {
	e, current := s.secondConnection, s.current
	isProbing := !isIdle && now < s.probeAllUntil
	switch {
	case e.connection == nil:
		isSilent := current.isOpen && now-current.silentSince >= s.getProbeInterval()
		if isProbing && (isSilent || current.slowSince != never) && now >= e.nextConnectTime {
			e.name, e.address = current.name, current.address
			e.connection = s.openConnection(e)
		}
	case !isProbing || e.name != current.name || e.address != current.address:
		s.closeConnection(e, "", now)
	case e.isOpen && now >= e.nextProbeTime:
		s.sendProbe(e, now)
	}
}

func (s *endpointSet) updateHealth(now time.Duration) {
	s.current.awaitsSecondConnection = s.secondConnection.connection != nil && !s.secondConnection.isOpen
	minDelay := never
	for _, e := range s.endpoints {
		if s.isConfirming(e, now) && e.confirmedProbeTime != -never {
			minDelay = minDuration(minDelay, e.getProbeDelay(now))
		}
	}
	maxDelay := 2*minDelay + s.failoverTimeout/5
	hasOwnBacklog := s.isConfirming(s.secondConnection, now) && s.secondConnection.getProbeDelay(now) <= maxDelay
	for _, e := range s.endpoints {
		isSlow := e.getProbeDelay(now) > maxDelay && !(e == s.current && hasOwnBacklog)
		e.slowSince = updateSince(e.slowSince, isSlow, now)
		e.healthySince = updateSince(e.healthySince, !isSlow && s.isConfirming(e, now), now)
	}
}

// chooseEndpoint returns the endpoint that should be current, or nil if none is better.
func (s *endpointSet) chooseEndpoint(now time.Duration) *endpoint {
	if !s.hasFailed(s.current, now) {
		return s.findEndpoint(func(e *endpoint) bool {
			return e == s.current || now-e.healthySince >= returnTimeouts*s.failoverTimeout
		})
	}
	if e := s.findEndpoint(func(e *endpoint) bool { return e.healthySince != never }); e != nil || s.current.isOpen {
		return e
	}
	// The current endpoint can take no request, so one that has confirmed nothing is tried at once.
	if e := s.findEndpoint(func(e *endpoint) bool { return !s.hasFailed(e, now) }); e != nil {
		return e
	}
	return s.findEndpoint(func(e *endpoint) bool { return e.isOpen })
}

func (s *endpointSet) sendProbe(e *endpoint, now time.Duration) {
	// All endpoints look up the same partitions in one interval, so that their latencies are comparable.
	round := int64(now / (s.getProbeInterval() + 1))
	batch := &pb.ExecuteBatch{}
	for index := 0; index < lookUpsPerProbe; index++ {
		lookUp := newLookUp(fmt.Sprintf("probe-%d-%d", round, index), "probe")
		batch.Transactions = append(batch.Transactions,
			&pb.Transaction{Operations: lookUp.listOperations(), Tag: makeProbeTag(now), FinalOnly: true})
	}
	e.nextProbeTime, e.probedSince = now+s.getProbeInterval(), minDuration(e.probedSince, now)
	// Encoding fails only for string fields and required fields, which this message lacks.
	encodedBatch, _ := proto.Marshal(batch)
	e.writeBatch(encodedBatch, now)
}
