# What Debian's policy asks of the staged files, beyond `cmake --install`.
foreach(component IN LISTS CPACK_COMPONENTS_ALL)
  string(TOUPPER ${component} upper)
  set(usr "${CPACK_TEMPORARY_DIRECTORY}/${component}/usr")
  set(docs "${usr}/share/doc/${CPACK_DEBIAN_${upper}_PACKAGE_NAME}")
  file(COPY "${CMAKE_CURRENT_LIST_DIR}/changelog" DESTINATION "${docs}")
  file(GLOB manuals "${usr}/share/man/man1/*")
  execute_process(COMMAND gzip -9n "${docs}/changelog" ${manuals} COMMAND_ERROR_IS_FATAL ANY)
  file(GLOB binaries "${usr}/bin/*" "${usr}/lib*/*.so.${CPACK_PACKAGE_VERSION}"
       "${usr}/lib/python3/*/leash/*.so")
  foreach(binary IN LISTS binaries)
    execute_process(COMMAND strip --strip-unneeded --remove-section=.comment "${binary}"
                    COMMAND_ERROR_IS_FATAL ANY)
  endforeach()
  # Otherwise the umask of whoever builds the packages would reach their users.
  execute_process(COMMAND chmod -R u=rwX,go=rX "${usr}" COMMAND_ERROR_IS_FATAL ANY)
endforeach()
