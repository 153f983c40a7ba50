# Runs at the install, once the manual is in MANUAL. A link into the source would lead nowhere from
# there, so it becomes the name of its file.
file(GLOB_RECURSE pages "${MANUAL}/*.md")
foreach(page IN LISTS pages)
  file(READ "${page}" text)
  string(REGEX REPLACE
    "\\[([^]]*)\\]\\((\\.\\./)?((examples|include|journal|packaging|spec|src|tests|tools)[^)#]*)[^)]*\\)"
    "\\1 (`\\3` in the source)" text "${text}")
  file(WRITE "${page}" "${text}")
endforeach()
