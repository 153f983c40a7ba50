# Writes OUTPUT, which defines leash::build(), for VERSION and the tree at SOURCE. It runs in every
# build, and touches the file only if the name has changed.
set(commit "$Format:%h$") # `git archive` fills this in.
if(EXISTS "${SOURCE}/.git")
  execute_process(COMMAND git describe --always --dirty --exclude=* WORKING_DIRECTORY "${SOURCE}"
                  OUTPUT_VARIABLE commit OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
endif()
if(NOT commit MATCHES "^[0-9a-f]")
  set(commit unknown)
endif()
file(CONFIGURE OUTPUT "${OUTPUT}" @ONLY CONTENT [[
#include "base/build.h"

std::string_view leash::build() { return "@VERSION@+@commit@"; }
]])
