# A removed node reads the topology

**Found by** the tester of guards (a model).

**Symptom.** The certificate of a removed node could still call `GetTopology`.

**Cause.** Only the links between nodes knew of removals. The client port checked the role alone.

**Fix.** `Authorizer::check_caller` refuses a removed node for every method, and an open call of a node repeats its check. An archiver has no method for nodes, and refuses them all.

**Test.** The caller `node-removed` in `tests/server/test_method_access.py`.

**Cost.** None.
