# Compiler and linker flags. NDEBUG is never set: assertions stay on in every build.
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
set(CMAKE_CXX_FLAGS_DEBUG "-O1 -g1 -D_GLIBCXX_ASSERTIONS")
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

# g++ 12 reports false overlaps in std::string (-Wrestrict), and designated initializers leave
# fields to their defaults on purpose. Fused multiply-adds would make a seed's result vary by CPU.
add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers -ffp-contract=off
                    $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)
# Another release of g++ has warnings of its own, which must not keep anyone from building.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND NOT CMAKE_CXX_COMPILER_VERSION MATCHES "^12\\.")
  add_compile_options(-Wno-error)
endif()
# Position-independent code would otherwise inline no call to a function that a header declares.
add_compile_options(-fno-semantic-interposition)
# With a profile, g++ 12's link-time optimiser can take a base class's empty virtual function for the
# only one, and delete the calls to it.
if(CMAKE_INTERPROCEDURAL_OPTIMIZATION OR CMAKE_CXX_FLAGS MATCHES "-flto|-fprofile")
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-fno-devirtualize>)
endif()
# Binding every symbol at start-up lets the table of them be read-only.
add_link_options(-Wl,--as-needed,-z,now)
# g++ knows mold from release 12 on.
if(NOT CMAKE_CROSSCOMPILING AND CMAKE_CXX_COMPILER_VERSION VERSION_GREATER_EQUAL 12)
  add_link_options(-fuse-ld=mold)
endif()
# Most of a file's time goes to its headers, so a folder's files are compiled eight at a time, or all
# at once under a sanitizer. Two files of a folder therefore cannot define the same name, even
# privately. Turn this off to compile a single changed file sooner (journal/quick-tests.md).
option(CMAKE_UNITY_BUILD "Compile several files as one" ON)
if(CMAKE_UNITY_BUILD)
  if(LEASH_SANITIZE)
    set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)
  endif()
  # Such files are included by their full paths, which would differ between checkouts.
  add_compile_options("-ffile-prefix-map=${PROJECT_SOURCE_DIR}=..")
  # g++ takes the source files that a unity file includes for headers.
  add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-subobject-linkage>)
endif()
if(LEASH_SANITIZE)
  # Instrumented code makes g++ see uninitialized values that are not there. Asio has fences, which
  # ThreadSanitizer warns that it cannot follow.
  add_compile_options(-fsanitize=${LEASH_SANITIZE} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer "$<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized;-Wno-tsan>")
  add_link_options(-fsanitize=${LEASH_SANITIZE})
endif()
