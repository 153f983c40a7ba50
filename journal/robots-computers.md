# Building on the computers that robots have

Area: building. Status: current.

## The problem

Most robots run Ubuntu 22.04 or 24.04, and Leash built only on Debian 12. No part could be left out. No Ubuntu was at hand, so
`tools/checks/ubuntu` uses conda-forge's builds of the same versions.

## What broke with 22.04's versions

| cause | mend |
| --- | --- |
| CMake 3.25 was required. | 3.22. Nothing needed more. |
| fmt 8.1 has no `{:?}`. | `in_quotes()`, in 17 files. It uses fmt's escaping of lists, so there is no second escaper. |
| fmt 8.1's `core.h` cannot format a string. | With that fmt, `format.h` is included by a flag. Other builds compile no more than before. |
| protobuf 3.12 has `optional` only behind a flag, and lacks two calls. | The flag, and plain assignment. |
| g++ 11 does not know mold. | The default linker. |

g++ 11 itself needed no change to the code, which was not expected. Warnings are errors only with g++ 12 and clang, since
a new warning of a user's compiler should not stop a build.

Carrying a newer fmt in the tree was not tried: Ubuntu's spdlog is linked against the system's.

## Cost

The check compiles each folder as one file, with no optimisation: about 3 minutes of processor time with a cold cache, and 1.1 GB of disk.
So `./dev test` runs only the oldest set, on x86-64.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### What is tested

**Leash has not run on Ubuntu itself, or on an Arm board.** `tools/checks/ubuntu RELEASE MACHINE` builds on Debian 12 with conda-forge's builds of the
versions below, and then drives a Python robot through a VDA 5050 order. Other libraries, Cyclone among them, are Debian 12's. The check needs `micromamba`.
`./dev test all` runs it for 22.04 on x86-64.

| | 22.04 | 24.04 |
| --- | --- | --- |
| g++ for `x86_64` | 11.4 | 13.3 |
| g++ for `aarch64`, Debian's, with the robot under qemu | 11.3 | 12.2 |
| CMake | 3.22 | 3.28 |
| Python, pybind11 | 3.10, 2.9 | 3.12, 2.13 |
| fmt, spdlog | 8.1.1, 1.9.2 | 9.1.0, 1.12.0 |
| protobuf, which is Debian's on `aarch64` | 3.12 | 3.21.12 |
| Boost | 1.74 (Debian's) | 1.83 |
| nlohmann-json | 3.10.5 | 3.11.3 |

### Priority and memory

The motor loop must wait for neither a core nor a page. The robot asks for real-time priority 40
(`LimitRTPRIO=40`, or `ulimit -r 40`), and does not start if that is refused. With
`require_real_time = false` it starts all the same, and a busy computer can then make it miss ticks. The message names each cause that holds:

| cause | mend |
| --- | --- |
| The limit is below 40. Root in a container is usually bound by it too. | Raise it, as above. |
| A filter of system calls forbids it. | `RestrictRealtime=no`, or the container's seccomp profile. |
| The kernel has `RT_GROUP_SCHED`, and the control group's `cpu.rt_runtime_us` is 0. | Give that group and its parents a budget. |
| None of those. That leaves `RT_GROUP_SCHED` under cgroup v2, which shows no budget, or a security module. | `sysctl kernel.sched_rt_runtime_us=-1`. A runaway real-time thread can then take a whole core. |
