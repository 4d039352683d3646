#include "launch/watch/registry.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <thread>

#include "base/format.hpp"
#include "launch/system/files.hpp"

namespace tidelock::launch {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JobNote, id, program, ranks, key, hosts, runs_here)

namespace {

namespace fs = std::filesystem;

bool is_unattended(const Fd& file) { return flock(file.get(), LOCK_EX | LOCK_NB) == 0; }

// Each join has the note written over, since the job's processes hold this very file. One that is
// unreadable and not fresh is another release's.
std::optional<JobNote> read_note(const Fd& file, const fs::path& path) {
  constexpr Time kLongestWrite = 2s;
  for (;; std::this_thread::sleep_for(1ms)) {
    try {
      lseek(file.get(), 0, SEEK_SET);
      return Json::from_msgpack(read_to_end(file.get()), false).get<JobNote>();
    } catch (const Json::exception&) {
      std::error_code gone;
      const auto written = fs::last_write_time(path, gone);
      if (gone || abs(decltype(written)::clock::now() - written) > kLongestWrite) return {};
    }
  }
}

}  // namespace

// Not under XDG_RUNTIME_DIR or TMPDIR, which end with a login and differ between sessions.
fs::path private_folder() {
  const char* chosen = std::getenv("TIDELOCK_RUN_DIR");
  fs::path folder = chosen != nullptr ? chosen : formatted("/tmp/tidelock-{}", geteuid());
  mkdir(folder.c_str(), 0700);
  struct stat about {};
  checked(lstat(folder.c_str(), &about), folder.c_str());
  if (!S_ISDIR(about.st_mode) || about.st_uid != geteuid() || (about.st_mode & 022) != 0) {
    throw std::runtime_error(formatted(
        "{} is not a directory that only this user can write; set TIDELOCK_RUN_DIR to one",
        folder.string()));
  }
  return folder;
}

Registration::Registration(const Plan& plan, bool runs_here, bool write) {
  try {
    const std::string id = plan.job_id();
    path_ = private_folder() / (id + ".job");
    const int flags = write ? O_RDWR | O_CREAT : O_RDONLY;
    file_ = Fd(checked(open(path_.c_str(), flags | O_CLOEXEC, 0600), path_.c_str()));
    flock(file_.get(), LOCK_SH);
    if (!write) return;
    const JobNote note{
        id, plan.programs[0].command[0], plan.world_size(), plan.key, plan.hosts, runs_here};
    write_all(file_.get(), pack(note));
  } catch (const std::exception& error) {
    problem_ = error.what();
  }
}

Registration::~Registration() {
  if (!file_) return;
  flock(file_.get(), LOCK_UN);
  if (is_unattended(file_)) unlink(path_.c_str());
}

std::vector<JobNote> list_job_notes() {
  std::vector<JobNote> notes;
  for (const auto& entry : fs::directory_iterator(private_folder())) {
    if (entry.path().extension() != ".job") continue;
    const Fd file(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) continue;
    std::optional<JobNote> found = read_note(file, entry.path());
    if (!found) continue;
    JobNote& note = *found;
    note.path = entry.path();
    note.attended = !is_unattended(file);
    if (note.attended || !note.runs_here) {
      notes.push_back(std::move(note));
    } else {
      unlink(note.path.c_str());
    }
  }
  return notes;
}

}  // namespace tidelock::launch
