# shellcheck shell=bash
# The whole of `./dev test` and `./dev test all`. ./dev sources this file.
#
# Tests in real time mostly wait, so all else runs beside them, at idle priority. Each step has a log
# of its own in build-checks/logs. journal/quick-tests.md gives the reasons.

logs=build-checks/logs
lanes=()
# Only `./dev test all` runs these checks.
thorough='aarch64 ubuntu fuzz fresh-seeds'
# These are left out while their inputs are as when they last passed. See tools/changed.
remembered='clang-tidy guard-mutants spin'
# The lines of a suite's log that tell of tests which passed or were skipped.
of_no_failure='^ +Start +[0-9]+: |( Passed|\*Skipped) +[0-9.]+ sec$|\(Skipped\)$|^SKIPPED |: HOST STALLED '

# step NAME COMMAND... prints its log if it fails. The status 77 skips it.
step() {
  local began=$SECONDS status=0 outcome
  bash -ec '"$@"' - "${@:2}" >"$logs/${1#* }" 2>&1 || status=$?
  case $status in
    0) outcome=ok ;;
    77) outcome="skipped. $(tail -1 "$logs/${1#* }")" ;;
    *) outcome=FAILED && grep -avE "$of_no_failure" "$logs/${1#* }" ;;
  esac
  echo "$1: $outcome (from $began to $SECONDS s)" | tee -a build-checks/results
  ((status == 0 || status == 77))
}

# tests NAME FOLDER CTEST_OPTION...
tests() {
  step "suite $1" suite "$2" --output-junit "$PWD/$logs/$1.xml" "${@:3}" || true
}

checks() {
  local name
  for name; do step "check $name" "tools/checks/$name" || true; done
}

# lane PRIORITY SHARE FUNCTION runs it with that many eighths of the jobs. With few cores it runs
# alone, and has them all.
lane() {
  if ((JOBS < 8)); then
    "$3"
  else
    {
      [[ $1 != idle ]] || chrt --idle --pid 0 $BASHPID
      [[ $1 != low ]] || renice -n 19 $BASHPID >/dev/null
      JOBS=$((JOBS * $2 / 8)) "$3"
    } &
    lanes+=("$! $3")
  fi
}

# A lane that dies leaves steps undone, and no word of them. The builds' lanes come first.
end_lanes() {
  local one
  for one in "${lanes[@]}"; do
    wait "${one% *}" || echo "lane ${one#* }: FAILED (status $?)" | tee -a build-checks/results
  done
}

# built FOLDER waits for that build to end, and fails if it failed.
built() {
  until grep -qE "^(compile $1|lane build_${1#build-}): " build-checks/results; do sleep 1; done
  grep -q "^compile $1: ok" build-checks/results
}

# with_listing BUILDER FOLDER OPTION... CTest lists a build's tests into files when it first runs,
# and two that did so at once would garble them.
with_listing() {
  "$@"
  ctest --test-dir "$2" --show-only | tail -1
}

build_release() {
  step 'compile build' with_listing compile build all -DLEASH_TESTS=ON || true
}

build_asan() {
  step 'compile build-asan' with_listing sanitized build-asan 'unit_tests threaded_tests' \
    address,undefined || true
}

build_tsan() {
  step 'compile build-tsan' with_listing sanitized build-tsan threaded_tests thread || true
}

real_sites() {
  step 'suite real' real "$logs/real.xml" tests/real || true
}

real_time() {
  tests release-real-time build -L real-time
  ! built build-tsan || tests tsan-real-time build-tsan -L threaded-real-time
  ! built build-asan || tests asan-real-time build-asan -L '(unit|threaded)-real-time'
}

driving_checks() { checks install metrics pages; }

long_runs() {
  ! built build-asan || ! built build-tsan || checks long-runs
}

simulated() {
  tests release build -L . -LE real-time
  checks search sites
}

simulated_sanitized() {
  local long
  long=$(tools/checks/long-runs --names)
  ! built build-tsan || tests tsan build-tsan -L '^threaded$' -E "$long"
  ! built build-asan || tests asan build-asan -L '^(unit|threaded)$' -E "$long"
}

outside() { checks outside; }

# These need no build, and each keeps one core busy for minutes.
models() { checks spin; }
scripts() { checks scripts; }

other_checks() {
  local elsewhere="$thorough install metrics pages long-runs search sites outside spin scripts"
  # shellcheck disable=SC2046
  checks $(find tools/checks -maxdepth 1 -type f -executable -printf '%f\n' | sort |
    grep -vxE "${elsewhere// /|}")
}

# Says briefly why each step and test failed. This comes last, since CI keeps little but the log's end.
repeat_failures() {
  local name
  sed -nE 's/^(check|compile) ([^:]*): FAILED .*/\2/p' build-checks/results | while read -r name; do
    echo "The end of $logs/$name:"
    tail -n 8 "$logs/$name" | cut -c -160 | sed 's/^/    /'
  done
  tools/failures.py $logs/*.xml
  grep -E ': FAILED ' build-checks/results || true
}

# Names each test and check that met a stalling host in every trial.
without_verdict() {
  cat $logs/*.xml | sed 's/<testcase /\n&/g' |
    awk '/^<testcase / { match($0, / name="[^"]*/); name = substr($0, RSTART + 7, RLENGTH - 7) }
      /NO VERDICT/ && name { print "NO VERDICT: " name; name = "" }'
  sed -nE 's/^(check [^:]*): .*NO VERDICT.*/NO VERDICT: \1/p' build-checks/results
}

# count PATTERN counts the tests and steps whose results match it.
count() {
  cat $logs/*.xml | tr -d '\n' | sed 's/<testcase /\n&/g; s/$/\n/' | cat - build-checks/results |
    { grep -acE "$1" || true; }
}

# Notes each remembered check that has just passed on everything, if the tree is a clean commit.
remember_passes() {
  local commit name
  commit=$(git rev-parse HEAD) && [[ -z $(git status --porcelain) ]] || return 0
  for name in $remembered; do
    grep -q "^check $name: ok" build-checks/results || continue
    sed -i "/^$name /d" tools/checks/passed
    echo "$name $commit" >>tools/checks/passed
  done
}

summary() {
  local tests failures skipped unjudged
  unjudged=$(without_verdict)
  grep -rh -m1 'NO WITNESS' $logs | head -1 || true
  if [[ -n $unjudged ]]; then
    tee $logs/no-verdict <<<"$unjudged" | sed -n "1,10p; 11s|.*|$logs/no-verdict names the rest.|p"
    echo "NO VERDICT on $(wc -l <<<"$unjudged") TESTS: THE HOST STALLED, SO THEY HAVE NOT PASSED."
  fi
  repeat_failures
  tests=$(count '<testcase |^check .*: |^(lane|compile) .*: FAILED ')
  failures=$(count '<(failure|error)[ />]|status="fail"|^(check|lane|compile) .*: FAILED ')
  skipped=$(count '<skipped[ />]|status="(notrun|disabled)"|^check .*: skipped')
  echo "$((tests - failures - skipped)) passed, $failures failed, $skipped skipped, in $SECONDS s"
  ! grep -q ': FAILED ' build-checks/results && [[ -z ${LEASH_TEST_ALL:-} || -z $unjudged ]]
}

whole_test() {
  rm -rf $logs && mkdir -p $logs && : >build-checks/results
  export -f with_listing compile sanitized suite real
  # On a host that keeps stalling, no trial is repeated after this, so that the run still ends.
  export LEASH_RETRY_UNTIL=$(($(date +%s) + (JOBS < 8 ? 86400 : 1800)))
  if [[ -n ${LEASH_TEST_ALL:-} ]]; then
    export LEASH_TEST_SEED=${LEASH_TEST_SEED:-$((SRANDOM % 1000000000))}
    echo "To repeat this run's draws: LEASH_TEST_SEED=$LEASH_TEST_SEED ./dev test all"
  fi

  lane low 6 build_asan # With its tests, this is the longest chain.
  lane idle 2 build_tsan
  lane low 1 models
  lane low 1 scripts
  build_release
  if built build; then
    # Otherwise a robot's log could wait behind all that was just written, and the robot would stand.
    sync --file-system .
    lane normal 8 real_sites
    lane normal 8 real_time
    lane normal 2 driving_checks
    lane low 8 long_runs
    lane low 8 outside
    lane idle 4 simulated
    lane idle 8 simulated_sanitized
    lane idle 3 other_checks
  fi
  end_lanes
  if [[ -n ${LEASH_TEST_ALL:-} ]] && built build; then
    # shellcheck disable=SC2086
    checks $thorough
    known_bugs || true
    remember_passes
  fi
  summary
}
