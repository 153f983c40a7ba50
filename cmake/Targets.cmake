# One folder is one target, made from every source file in it.

# leash_part(OPTION FOLDER...) leaves those folders of src out unless the option is on.
macro(leash_part option)
  if(NOT ${option})
    list(APPEND leash_left_out ${ARGN})
  endif()
endmacro()

# Adds each folder under `root` that has a CMakeLists.txt.
function(leash_add_subdirectories root)
  file(GLOB_RECURSE lists CONFIGURE_DEPENDS "${PROJECT_SOURCE_DIR}/${root}/CMakeLists.txt")
  foreach(folder IN LISTS leash_left_out)
    file(GLOB_RECURSE left_out "${PROJECT_SOURCE_DIR}/src/${folder}/CMakeLists.txt")
    list(REMOVE_ITEM lists ${left_out})
  endforeach()
  foreach(list IN LISTS lists)
    cmake_path(GET list PARENT_PATH folder)
    add_subdirectory("${folder}")
  endforeach()
endfunction()

# For code that tests spend little time in. Under a sanitizer it compiles a quarter faster this way.
function(leash_skimp_when_debugging target)
  target_compile_options(${target} PRIVATE $<$<CONFIG:Debug>:-Og>)
endfunction()

# Adds generated files to leash_NAME. Without a target of their own, they would be generated only
# once the library's dependencies were built, and all that uses the library would wait for that.
function(leash_generated_sources name)
  add_custom_target(leash_${name}_generated DEPENDS ${ARGN})
  add_dependencies(leash_${name} leash_${name}_generated)
  target_sources(leash_${name} PRIVATE ${ARGN})
endfunction()

# leash_library(NAME DEPS...) makes the library leash_NAME from this folder's .cpp and .proto files,
# and the .cpp files of each subfolder that has no CMakeLists.txt of its own.
function(leash_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.h)
  file(GLOB lists */CMakeLists.txt)
  foreach(list IN LISTS lists)
    cmake_path(GET list PARENT_PATH folder)
    file(GLOB_RECURSE theirs "${folder}/*")
    list(REMOVE_ITEM sources ${theirs})
  endforeach()
  file(GLOB protos CONFIGURE_DEPENDS *.proto)
  set(generated "${PROJECT_BINARY_DIR}/generated")
  file(MAKE_DIRECTORY "${generated}")
  if(Protobuf_VERSION VERSION_LESS 3.15)
    set(protoc_flags --experimental_allow_proto3_optional)
  endif()
  foreach(proto IN LISTS protos)
    file(RELATIVE_PATH stem "${PROJECT_SOURCE_DIR}/src" "${proto}")
    string(REGEX REPLACE "proto$" "pb" stem "${generated}/${stem}")
    add_custom_command(OUTPUT "${stem}.cc" "${stem}.h" DEPENDS ${protos}
      COMMAND protobuf::protoc ${protoc_flags} -I "${PROJECT_SOURCE_DIR}/src" --cpp_out "${generated}" "${proto}")
    set_source_files_properties("${stem}.cc" PROPERTIES COMPILE_OPTIONS -w)
    list(APPEND messages "${stem}.cc" "${stem}.h")
  endforeach()
  add_library(leash_${name} STATIC ${sources})
  set_target_properties(leash_${name} PROPERTIES LINKER_LANGUAGE CXX)
  if(messages)
    leash_generated_sources(${name} ${messages})
  endif()
  target_include_directories(leash_${name} PUBLIC "$<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>")
  target_include_directories(leash_${name} SYSTEM PUBLIC "$<BUILD_INTERFACE:${generated}>")
  target_link_libraries(leash_${name} PUBLIC ${ARGN})
endfunction()

# leash_test(NAME [LABEL label] [ALONE] [DRIVES] [REAL_TIME filter] [CORES count] DEPS...) makes
# NAME_test from this folder's .cpp files. Tests labelled `threaded` also run under ThreadSanitizer.
# Those labelled `fleet` start processes of the program. Those that use every core run ALONE. A robot
# stands while its disk is slow, so fleets, and other tests in which one DRIVES in real time, keep
# their files in memory. They make the slow syncs and power cuts that they want.
#
# The tests that match REAL_TIME, a filter of GoogleTest's with no minus, need a calm host. Each
# runs under tools/witness.py, on two CORES by default, and its label ends in `-real-time`.
function(leash_test name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "ALONE;DRIVES" "LABEL;REAL_TIME;CORES" "")
  if(NOT arg_LABEL)
    set(arg_LABEL unit)
  endif()
  if(NOT arg_CORES)
    set(arg_CORES 2)
  endif()
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  leash_skimp_when_debugging(${name}_test)
  target_include_directories(${name}_test PRIVATE "${PROJECT_SOURCE_DIR}/tests")
  target_compile_definitions(${name}_test PRIVATE LEASH_SOURCE_DIR="${PROJECT_SOURCE_DIR}"
                                                  LEASH_PROGRAM="${PROJECT_BINARY_DIR}/leash")
  target_link_libraries(${name}_test PRIVATE GTest::gmock GTest::gtest_main ${arg_UNPARSED_ARGUMENTS})
  set(timeout_s 600)
  if(LEASH_SANITIZE)
    set(timeout_s 1800)
  endif()
  set(properties TIMEOUT ${timeout_s} RUN_SERIAL ${arg_ALONE})
  if(arg_LABEL STREQUAL fleet)
    add_dependencies(${name}_test leash)
  endif()
  if(arg_LABEL STREQUAL fleet OR arg_DRIVES)
    list(APPEND properties ENVIRONMENT TEST_TMPDIR=/dev/shm/)
  endif()
  if(NOT TARGET ${arg_LABEL}_tests)
    add_custom_target(${arg_LABEL}_tests)
  endif()
  add_dependencies(${arg_LABEL}_tests ${name}_test)
  set(discovery TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
  if(NOT arg_REAL_TIME STREQUAL "*")
    gtest_discover_tests(${name}_test ${discovery} TEST_FILTER "*-${arg_REAL_TIME}"
                         PROPERTIES ${properties} LABELS ${arg_LABEL})
  endif()
  if(arg_REAL_TIME)
    # CMake 3.25 has no other launcher for tests. Each discovery reads it at once.
    set_property(TARGET ${name}_test PROPERTY CROSSCOMPILING_EMULATOR
      "${PROJECT_SOURCE_DIR}/tools/witness.py" --cores ${arg_CORES} ${CMAKE_CROSSCOMPILING_EMULATOR})
    gtest_discover_tests(${name}_test ${discovery} TEST_FILTER "${arg_REAL_TIME}"
                         PROPERTIES ${properties} LABELS ${arg_LABEL}-real-time SKIP_RETURN_CODE 77
                                    PROCESSORS ${arg_CORES} PROCESSOR_AFFINITY TRUE)
  endif()
endfunction()
