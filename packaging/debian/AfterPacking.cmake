# CPack always gives a library scripts that call ldconfig. Debian wants the trigger alone.
list(FILTER CPACK_PACKAGE_FILES INCLUDE REGEX "/${CPACK_DEBIAN_LIBRARY_PACKAGE_NAME}_[^/]*$")
set(tree "${CPACK_TEMPORARY_DIRECTORY}/repacked")
execute_process(COMMAND dpkg-deb --raw-extract "${CPACK_PACKAGE_FILES}" "${tree}"
                COMMAND_ERROR_IS_FATAL ANY)
file(REMOVE "${tree}/DEBIAN/postinst" "${tree}/DEBIAN/postrm")
execute_process(COMMAND dpkg-deb --root-owner-group --build "${tree}" "${CPACK_PACKAGE_FILES}"
                OUTPUT_QUIET COMMAND_ERROR_IS_FATAL ANY)
