# The documents disagreed with the product, and with each other

Area: building. Status: fixed.

**Found by** a model working a shift as a new user, and one listing the promises.

**How it showed.** Twelve small mistakes, and sixteen pairs of statements that disagreed. Among them: ranges that were
not given, stale samples, 22 dead links in the installed manual, a C macro in advice to Python programs, and a `retire`
that named one node of two.

**Cause.** Each fact stood in two places, and only one was changed.

**Fix.** Where the product kept its promises, the documents now say what it does. The install turns each link into the
source into a file's name, and `retire` names every node.

**Test.** `tools/checks/install` follows each link of the installed manual.
`KeysCommand.RetiringNamesEveryNodeThatLacksANewKey`.
