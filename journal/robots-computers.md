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
