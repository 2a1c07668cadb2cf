# `add-node` refuses the former address of a replaced machine

**Found by** a tester (a model) of the operator's tools.

**Symptom.** After a machine was replaced at a new address, adding a node at the freed one failed with "address ... belongs to node".

**Cause.** The check used the stored addresses. A cluster file overrides those, and nothing updated them.

**Fix.** If the new node's address is stored for a member, the change first replaces that member's addresses with those of the node's cluster file. Ignoring the collision would have left two nodes with one stored address.
Updating all members was rejected, because the file of the node that makes the change may be an old one.

**Test.** `TopologyTest.AddedNodeMayUseTheFormerAddressOfAMember`.

**Cost.** None.
