# User functions left their sandbox

Found by a model that did not write the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A function read tables and the S3 key beneath `PYTHONPATH`, or beneath a project that is a virtual environment | The whole prefix was readable, and only some secrets were compared with the readable paths | Only the prefix's libraries are readable. User code is refused if its runtime contains an allowed path or any credential file | `ChildLauncherTest` |
| It sent datagrams to a UNIX socket, watched a table's directory with inotify, and rescheduled its worker | The filter of system calls was a deny list | An allow list, also for the commands of `fcntl`, `ioctl` and `prctl` | `test_other_system_calls_are_denied` |
| It outlived its worker | `execve` from a second thread clears `PR_SET_PDEATHSIG` | Only the launcher's `execve` is allowed: it has a random key in an unused argument | The same |
| It filled 900 MB in a child of 64 MB | The kernel reports no sizes once the main thread has ended, and `RLIMIT_DATA` counts no stack | Such a process is killed, and `MAP_GROWSDOWN` is denied | `test_process_ends_with_its_main_thread` |
| It held 1,200 MB of files | `fallocate` adds blocks without size; a mapped, deleted file has no descriptor; a long path was skipped | `fallocate` is unsupported. With a mapped, deleted file, all bytes that the process has written count. A path that cannot be measured exceeds the limit | `test_other_system_calls_are_denied`, `TemporaryFilesTest` |
| Its files were never deleted | One long or unreadable path ended the walk | Each directory gets its permissions back and moves to the top | `TemporaryFilesTest` |

The first version killed children at their start: the launcher's `execve` also ends the main thread for a moment.
Killing every process that maps a deleted file was rejected, since JNI libraries extract, load and delete their code.

## What remains

- Landlock does not cover `stat` and `readlink`, which the runtimes need, and seccomp cannot read a path. A function can test a path that it guesses. Hiding it needs a mount namespace, which many hosts deny.
- The disk limit is still sampled, so a function exceeds it by what it writes in 250 ms. Quotas and mounts need privileges, and `RLIMIT_FSIZE` bounds no sum.
- On a tmpfs the kernel counts no written bytes, so mapped, deleted files are missed there.

## Cost

`posix_fallocate` writes each block. A Python package that reads its prefix outside `lib` and `share` needs `function.read-paths`.

`bench/speed/user_functions.py` with seed 77, on 4 cores of a machine with a load of 70 to 120. The builds ran alternately, and all checksums were equal.

| Build | First night, s | Second night, s |
|---|---|---|
| 353a5cc7 | 41.4, 28.5, 25.6, 38.7 | 24.4, 14.8, 14.8, 23.3 |
| With these fixes and the [memory checks](function-catches-failed-allocation.md) | 44.6, 58.5 | 28.3, 24.2 |
| Also with [processes for each session](function-state-between-jobs.md) | 60.6, 29.2, 38.6 | 30.5, 21.2, 22.4 |

The new builds were slower in most runs. The load varied too much to say by how much, and they also contain unrelated changes. The two samplers took about 8 s of CPU time instead of 4.6 s, of about 170 s in all.
