# 230: A restarted node never connects over a round trip above 3 s

**Found by** an independent tester (a model), with a delay of 1.7 s each way.

**Symptom.** Running nodes confirmed over that link. After a restart, the two repeated their handshake for as long as the delay lasted.

**Cause.** A session without a first report ended after `peer_timeout`, so that report always arrived for a session that was gone.

**Fix.** Such a session also gets twice the time that its handshake took, counted up to 30 s, since a handshake is long too if the peer was down.

**Test.** `HandshakeModeTest.RestartedNodeConnectsOverARoundTripAboveThePeerTimeout`, with round trips of 3.4, 8.2 and 18.2 s.

**Cost.** None seen. A peer that lacks the session starts a handshake of its own, as before.
