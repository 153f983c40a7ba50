set(CPACK_GENERATOR DEB)
set(CPACK_SOURCE_GENERATOR "")
set(CPACK_PACKAGE_DIRECTORY "${PROJECT_BINARY_DIR}/packages")
set(CPACK_PACKAGE_CONTACT "Leash maintainers <leash@example.invalid>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "steer robots by a remote model, never by a stale answer")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_PRE_BUILD_SCRIPTS "${CMAKE_CURRENT_LIST_DIR}/BeforePacking.cmake")
set(CPACK_POST_BUILD_SCRIPTS "${CMAKE_CURRENT_LIST_DIR}/AfterPacking.cmake")

set(about "Leash lets small robots steer by a heavy remote model without ever acting on a
late, stale or out-of-order answer.

This package holds")

set(CPACK_DEBIAN_MAIN_PACKAGE_NAME leash)
set(CPACK_DEBIAN_MAIN_DESCRIPTION
    "${about} the relay, the server, the archive and the operator's\ntools.")
set(CPACK_DEBIAN_MAIN_PACKAGE_RECOMMENDS ca-certificates)
set(CPACK_DEBIAN_MAIN_PACKAGE_SUGGESTS "leash-lab, python3")

set(CPACK_DEBIAN_LAB_PACKAGE_NAME leash-lab)
set(CPACK_DEBIAN_LAB_DESCRIPTION "${about} the simulator, the audit and the fake model.")
set(CPACK_DEBIAN_LAB_PACKAGE_DEPENDS "leash (= ${PROJECT_VERSION})")

set(CPACK_DEBIAN_ROBOT_PACKAGE_NAME leash-robot)
set(CPACK_DEBIAN_ROBOT_DESCRIPTION
    "${about} the robot's side, as a ROS 2 bridge that needs no ROS\ninstall.")

set(CPACK_DEBIAN_LIBRARY_PACKAGE_NAME libleash${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
set(CPACK_DEBIAN_LIBRARY_DESCRIPTION "${about} the robot's side, as a C++ library.")
set(CPACK_DEBIAN_LIBRARY_PACKAGE_SECTION libs)
set(CPACK_DEBIAN_LIBRARY_PACKAGE_CONTROL_EXTRA "${CMAKE_CURRENT_LIST_DIR}/triggers")
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)

set(CPACK_DEBIAN_DEV_PACKAGE_NAME libleash-dev)
set(CPACK_DEBIAN_DEV_DESCRIPTION "${about} the robot library's header and CMake package.")
set(CPACK_DEBIAN_DEV_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_DEV_PACKAGE_DEPENDS "${CPACK_DEBIAN_LIBRARY_PACKAGE_NAME} (= ${PROJECT_VERSION})")
set(CPACK_DEBIAN_DEV_PACKAGE_SHLIBDEPS OFF)

if(TARGET leash_python)
  get_target_property(python leash_python PYTHON_VERSION)
  set(CPACK_DEBIAN_PYTHON_PACKAGE_NAME python3-leash)
  set(CPACK_DEBIAN_PYTHON_DESCRIPTION "${about} the robot's side, as a Python module.")
  set(CPACK_DEBIAN_PYTHON_PACKAGE_SECTION python)
  set(CPACK_DEBIAN_PYTHON_PACKAGE_SUGGESTS "python3-msgpack, python3-numpy, python3-websockets")
  set(CPACK_DEBIAN_PYTHON_PACKAGE_DEPENDS "python3 (>= ${python}), python3 (<< ${python}.99)")
endif()

foreach(component main robot)
  string(TOUPPER ${component} upper)
  list(JOIN ${component}_nodes " " NODES)
  set(PACKAGE ${CPACK_DEBIAN_${upper}_PACKAGE_NAME})
  set(CPACK_DEBIAN_${upper}_PACKAGE_DEPENDS "procps, systemd | systemd-sysusers")
  foreach(script postinst prerm postrm)
    configure_file(debian/${script}.sh ${component}/${script} @ONLY)
    list(APPEND CPACK_DEBIAN_${upper}_PACKAGE_CONTROL_EXTRA
         "${CMAKE_CURRENT_BINARY_DIR}/${component}/${script}")
  endforeach()
endforeach()

include(CPack)
