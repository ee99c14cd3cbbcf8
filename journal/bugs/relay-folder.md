# A relay blamed the wrong disk, or a sound one

| Bug | Cause | Fix |
| --- | --- | --- |
| With a second disk at `data/`, the check for room passed while that disk filled | It asked about the relay's folder | It asks about each log's folder, groups them by device, and reports the one that fills first |
| After `sudo lantern relay found`, the service said that its disk had failed, and exited with the code that is never restarted | Every error from a log's files counted as a failed disk | Root is refused in another user's folder. Preflight and every start name a file that the user may not write, and a refused permission is never called a disk's failure |
| The package lowered a host's larger `rmem_max` | A file in `sysctl.d` sets a value, and cannot set a minimum | The unit raises the value only if it is lower |

We did not make root's commands switch to the folder's owner. `restore` must read a backup that may be root's alone, and `run` may need root for its port.
