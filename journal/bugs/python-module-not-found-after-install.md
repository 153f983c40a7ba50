# Installed without packages, the Python module was not found

Area: building. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** After the manual's install to /usr/local, `import leash` failed.

**Cause.** It went to lib/python3, which Debian searches only under /usr. The check set PYTHONPATH, and so hid that.

**Fix.** Under any other prefix it goes to the folder of the interpreter's version.

**Test.** `tools/checks/install` compares the folder with those that Python searches.

**Cost.** None.
