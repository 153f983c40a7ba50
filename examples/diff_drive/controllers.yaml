# ros2_control's stock diff_drive_controller, set up for robot.toml in this folder. Put in your own
# joints and sizes, and keep the rest. It is for Jazzy and later. For Humble, see the end.
controller_manager:
  ros__parameters:
    # The controller sees a timeout only at its next update, so one period counts toward
    # base_timeout_ms: 40 + 10 ms. At 50 Hz, state 60 and lower the speeds to 0.96 and 1.44.
    update_rate: 100
    diff_drive_controller:
      type: diff_drive_controller/DiffDriveController

diff_drive_controller:
  ros__parameters:
    left_wheel_names: [left_wheel_joint]
    right_wheel_names: [right_wheel_joint]
    wheel_separation: 0.5
    wheel_radius: 0.1

    # Its default of 0.5 s is far too long, and 0 turns it off. robot.toml must state the same.
    cmd_vel_timeout: 0.04
    # Odometry must come from the wheels, and promptly. With the default window of 10, stops look
    # slow, and `leash base-test` takes a third off the speed.
    open_loop: false
    velocity_rolling_window_size: 2

    # Leash's four rates, forward and in reverse. With no limit or a higher one, a command that is a
    # moment late jerks the wheels. With a lower deceleration, every stop takes too long. Set no
    # other limit.
    linear.x.max_acceleration: 1.5
    linear.x.max_acceleration_reverse: -1.5
    linear.x.max_deceleration: -4.0
    linear.x.max_deceleration_reverse: 4.0
    angular.z.max_acceleration: 3.0
    angular.z.max_acceleration_reverse: -3.0
    angular.z.max_deceleration: -6.0
    angular.z.max_deceleration_reverse: 6.0
    # Humble has no limits of deceleration, and brakes by max_acceleration too. There, put these in
    # place of those eight lines, and write max_accel = 4 and max_turn_accel = 6 in robot.toml.
    #linear.x.has_acceleration_limits: true
    #linear.x.max_acceleration: 4.0
    #angular.z.has_acceleration_limits: true
    #angular.z.max_acceleration: 6.0
