// The scenarios' entry point: `scenario NAME setting=value ...`.
#include <sstream>

#include "scenario.hpp"

namespace test {

static bool all_passed = true;

void verdict(const std::string& name, bool passed, const std::map<std::string, double>& figures) {
  std::ostringstream line;
  line.precision(9);
  line << "verdict " << name << (passed ? " PASS" : " FAIL");
  for (const auto& [figure, value] : figures) line << ' ' << figure << '=' << value;
  puts(line.str().c_str());
  all_passed = all_passed && passed;
}

}  // namespace test

// Nothing but heartbeats for `seconds=`, and while the file `while=` exists.
CASE(idle) {
  printf("rank %d has joined\n", test::me);
  test::announce_ready();
  for (const test::Stint stint = test::stint_of(test::number("seconds", 10)); stint.lasts();) {
    test::sleep_for(stint.seconds_left());
  }
}

int main(int argc, char** argv) {
  test::join_job(argc, argv);
  test::run_case(argc, argv);
  CHECK_MPI(MPI_Finalize());
  return test::all_passed ? 0 : 1;
}
