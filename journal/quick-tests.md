# A test run of under fifteen minutes

Area: building. Status: current.
