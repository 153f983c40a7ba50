# A remade log folder forgot the speed limit

Area: orders. Status: fixed.

It is one bug with [restraints-lost-with-log-folder](restraints-lost-with-log-folder.md).
