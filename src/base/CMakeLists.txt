leash_library(base leash_guard tl::expected fmt::fmt)
if(fmt_VERSION VERSION_LESS 9)
  # Its core.h cannot format a std::string.
  target_compile_options(leash_base PUBLIC "$<$<COMPILE_LANGUAGE:CXX>:SHELL:-include fmt/format.h>")
endif()

set(name "${CMAKE_CURRENT_BINARY_DIR}/build.cpp")
add_custom_target(leash_name_build BYPRODUCTS "${name}"
  COMMAND "${CMAKE_COMMAND}" "-DSOURCE=${PROJECT_SOURCE_DIR}" "-DVERSION=${PROJECT_VERSION}"
          "-DOUTPUT=${name}" -P "${PROJECT_SOURCE_DIR}/cmake/NameBuild.cmake")
target_sources(leash_base PRIVATE "${name}")
set_source_files_properties("${name}" PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
