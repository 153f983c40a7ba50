# What `cmake --install` installs. Each component is one Debian package.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

add_custom_target(installable)
add_dependencies(installable leash_shared)
set(data "${CMAKE_INSTALL_DATADIR}/leash")

# A node's commented config, its systemd unit, and the user that the unit runs as.
function(install_node node component)
  install(FILES etc/${node}.toml DESTINATION "${data}/etc" COMPONENT ${component})
  install(FILES systemd/leash-${node}.service DESTINATION lib/systemd/system COMPONENT ${component})
  set(user "${CMAKE_CURRENT_BINARY_DIR}/leash-${node}.conf")
  file(CONFIGURE OUTPUT "${user}" CONTENT "u leash-${node} - \"Leash ${node}\"\n")
  install(FILES "${user}" DESTINATION lib/sysusers.d COMPONENT ${component})
  set(${component}_nodes ${${component}_nodes} ${node} PARENT_SCOPE)
endfunction()

function(install_program target program component)
  add_dependencies(installable ${target})
  install(PROGRAMS "$<TARGET_FILE:${target}>" RENAME ${program} TYPE BIN COMPONENT ${component})
  configure_file(man/${program}.1 ${program}.1 @ONLY)
  install(FILES "${CMAKE_CURRENT_BINARY_DIR}/${program}.1" DESTINATION "${CMAKE_INSTALL_MANDIR}/man1"
          COMPONENT ${component})
endfunction()

if(LEASH_CLUSTER)
  install_program(leash-node leash main)
  install_node(relay main)
  install_node(server main)
  install_node(archive main)
  install(FILES socket-buffers.conf RENAME 60-leash.conf DESTINATION lib/sysctl.d COMPONENT main)
  install(DIRECTORY ../examples DESTINATION "${data}" COMPONENT main
          USE_SOURCE_PERMISSIONS PATTERN __pycache__ EXCLUDE PATTERN leash.py EXCLUDE)
  install(FILES ../src/keeper/leash_keeper.h DESTINATION "${data}/examples/keeper" COMPONENT main)
  install(FILES ../src/python/leash/serving.py RENAME leash.py DESTINATION "${data}/examples"
          COMPONENT main)
  install(FILES alerts.yml DESTINATION "${data}" COMPONENT main)
  install(FILES ../README.md ../CHANGELOG.md TYPE DOC COMPONENT main)
  install(DIRECTORY ../docs TYPE DOC COMPONENT main)
  install(CODE "set(MANUAL \"\$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_DOCDIR}\")"
          SCRIPT Manual.cmake COMPONENT main)
endif()

if(LEASH_LAB)
  install_program(leash leash-lab lab)
  install(DIRECTORY ../scenarios DESTINATION "${data}" COMPONENT lab)
endif()

install_program(leash-robot leash-robot robot)
if(LEASH_ROS)
  install_node(robot robot)
endif()
install(FILES socket-buffers.conf RENAME 60-leash-robot.conf DESTINATION lib/sysctl.d
        COMPONENT robot)

set(cmake_folder "${CMAKE_INSTALL_LIBDIR}/cmake/leash")
install(TARGETS leash_shared EXPORT leash LIBRARY COMPONENT library NAMELINK_COMPONENT dev)
install(DIRECTORY ../include/ TYPE INCLUDE COMPONENT dev)
install(EXPORT leash NAMESPACE leash:: FILE leashConfig.cmake DESTINATION "${cmake_folder}"
        COMPONENT dev)
write_basic_package_version_file(leashConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES "${CMAKE_CURRENT_BINARY_DIR}/leashConfigVersion.cmake" DESTINATION "${cmake_folder}"
        COMPONENT dev)

if(TARGET leash_python)
  add_dependencies(installable leash_python)
  # Debian's Python searches lib/python3 under /usr alone. The prefix is only known at the install.
  get_target_property(python leash_python PYTHON_VERSION)
  install(CODE "
    set(leash_python python${python})
    if(CMAKE_INSTALL_PREFIX MATCHES \"/usr/?$\")
      set(leash_python python3)
    endif()" COMPONENT python)
  set(module "lib/\${leash_python}/dist-packages/leash")
  install(TARGETS leash_python DESTINATION ${module} COMPONENT python)
  install(FILES "${PROJECT_BINARY_DIR}/python/leash/__init__.pyi"
                "${PROJECT_BINARY_DIR}/python/leash/serving.py"
                "${PROJECT_BINARY_DIR}/python/leash/py.typed" DESTINATION ${module} COMPONENT python)
endif()

include(debian/Packages.cmake)
