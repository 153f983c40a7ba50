# Passing errors on

Area: building. Status: current.

Failures are values (`Result`), so a sequence of steps either checked each by hand, in two lines, or chained them with
`and_then`. Three steps of that nest three lambdas deep, and the steps are hard to find among them.

| option | why not, or what it gave |
| --- | --- |
| Exceptions | Not built. The type should say which calls can fail. |
| Asio's coroutines, for the archive | Not built. Under Clang, Asio 1.74 looks only for the experimental ones, which the linter lacks. |
| A macro, `TRY`, like Rust's `?` | Chosen. It needs statement expressions, which GCC and Clang have. A lambda that uses it must state its return type. |

With it, and with hidden-state classes removed where they only forwarded, the commands, the log's readers, the archive,
the watcher and the ROS bridge went from 13,800 lines to 13,100. The aim was 12,600, on the guess that much was dead or
written twice. Little was: one timeline event, one helper that only tests called, and the TCP listener.

One rewrite went wrong. A stream notes a failure and goes on, so by the end `errno` was another call's, and a full disk
was reported as a missing file. A test caught it. Looking there showed that `leash log verify` ignored a failure to print.
