# One address could push others out of three waiting rooms

**Found by** a model going through every queue that a stranger can fill. It was found by reading, and not shown on real processes.

| Room | Before | Now |
| --- | --- | --- |
| 1,024 handshakes at the mesh's port | The oldest gave way, so a fast flood ended agents' handshakes | The oldest of the network with the most gives way |
| Two visits by keys that were never listed | One address could hold both, and keep a restored relay from learning the directory | One for each network |
| 48 MiB of directories being posted | The oldest gave way, even the administrator's | The oldest of the network with the most give way |

The other queues already had a bound and a share for each network, and docs/http.md lists them.

**Tests.** Those in `serve/src/lobby.rs`, and `one_address_pushes_out_only_its_own_uploads`.
