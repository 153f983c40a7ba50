# The Python module, in build/python/leash. It holds the whole library, so that folder can be copied
# anywhere.
if(NOT CMAKE_CROSSCOMPILING)
  set(Python3_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter to build the module for")
  set(interpreter Interpreter)
endif()
find_package(Python3 REQUIRED COMPONENTS ${interpreter} Development.Module)
set(PYBIND11_NOPYTHON ON)
find_package(pybind11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp *.h)
Python3_add_library(leash_python MODULE WITH_SOABI ${sources}
  ../library/robot.cpp ../library/motors.cpp ../library/base_test.cpp)
target_link_libraries(leash_python PRIVATE leash_bases leash_desk pybind11::headers yuv)
target_link_options(leash_python PRIVATE "LINKER:--exclude-libs,ALL")
set(package "${PROJECT_BINARY_DIR}/python/leash")
set_target_properties(leash_python PROPERTIES
  OUTPUT_NAME __init__ LIBRARY_OUTPUT_DIRECTORY "${package}" CXX_VISIBILITY_PRESET hidden
  PYTHON_VERSION ${Python3_VERSION_MAJOR}.${Python3_VERSION_MINOR})
configure_file(leash/__init__.pyi "${package}/__init__.pyi" COPYONLY)
configure_file(leash/serving.py "${package}/serving.py" COPYONLY)
file(CONFIGURE OUTPUT "${package}/py.typed" CONTENT "")
