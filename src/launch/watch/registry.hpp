// A note on each host of a running job, readable by its owner alone, from which `tidelock` learns
// the job's addresses and key.
#pragma once

#include <filesystem>

#include "base/fd.hpp"
#include "launch/link/json.hpp"

namespace tidelock::launch {

// Where this user's notes on this host are. Throws if others could write there.
std::filesystem::path private_folder();

struct JobNote {
  std::string id;
  std::string program;
  std::size_t ranks = 0;
  Key key{};
  std::vector<Host> hosts;
  bool runs_here = false;  // on this host, and not just started from it

  std::filesystem::path path;  // not stored
  bool attended = false;       // some process of the job still holds it
};

// Keeps this host's note in place, until the last of the job's processes here lets go of it.
class Registration {
 public:
  // A launcher writes the note, as does an agent on another host. Others only hold it. Failure
  // costs no more than the note, so it is left in problem().
  Registration(const Plan& plan, bool runs_here, bool write);
  ~Registration();

  // Leaves the note for a job that goes on elsewhere.
  void abandon() { file_.reset(); }
  const std::string& problem() const { return problem_; }

 private:
  std::filesystem::path path_;
  Fd file_;
  std::string problem_;
};

// Removes the notes that were left by processes that were killed.
std::vector<JobNote> list_job_notes();

}  // namespace tidelock::launch
