// An ensemble's folder: how it is read, how a run takes it over, and what a run writes there.
// docs/internals/ensemble-format.md describes it. Every call here may block, and throws FileError.
//
// Within a run, any machine may write, since all write only what a majority has decided. Between
// runs, whatever counts is renamed into place from a subfolder that the next run removes first.
#pragma once

#include <atomic>

#include "base/ids.hpp"
#include "launch/ensemble/file_tree.hpp"
#include "launch/ensemble/history_text.hpp"
#include "protocol/disk/files.hpp"

namespace tidelock::launch {

// The subfolder with the files of the runs.
inline constexpr const char* kRunFiles = ".tidelock";
// The checkpoint folder within that.
inline constexpr const char* kCheckpointFiles = "checkpoints";

// At any time, also during a run. None if no run has begun there.
std::optional<ensemble::History> read_history(FileTree& files);
// Throws UserError if the folder was made for another.
void require_model(const FileTree& files, const ensemble::History& history,
                   const ensemble::Model& model);
std::uint32_t next_run_number(FileTree& files);

// Relative to the folder.
std::string attempt_folder(const std::string& member, std::uint32_t number);

struct MemberAttempt {
  std::string member;
  ensemble::Attempt attempt;
};

// One machine's access to the folder.
class StateFolder {
 public:
  StateFolder(FileTree& files, std::uint32_t run, MachineId self);

  // For one machine, before the rest. From here on no earlier run starts or marks anything.
  void begin_run(const ensemble::Model& model, const ensemble::Run& run, const Strings& members,
                 bool retry_failed);
  // The history as this run began. It comes before the rest. All may throw FileError::kTakenOver.
  ensemble::History read_start();

  // For an attempt's machines, on any thread. Attempts up to `made` are known to have had folders.
  void make_attempt(const std::string& member, std::uint32_t number, std::uint32_t made = 0);
  void mark_prepared(const std::string& member, std::uint32_t number, std::uint32_t previous = 0);
  // The last attempt before `number` that was prepared, and whose folder has not been deleted, or
  // 0. `prepared` is as in the member's history.
  std::uint32_t previous(const std::string& member, std::uint32_t number,
                         std::uint32_t prepared = 0);
  std::string turns_file() const { return drafts_ + "/turns"; }  // see AttemptSetup
  // Fails if the run has lost the folder, or that has no room.
  void try_writing();
  // Whether a later run would know that this attempt has succeeded.
  bool has_recorded(const MemberAttempt& done);

  // The rest are for one thread.
  void confirm();
  // What the logs and links do not yet say of this run's attempts.
  std::vector<MemberAttempt> lacking(const ensemble::History& known);
  // Those that have yet to get their link. It syncs the folder even if there are none.
  std::vector<MemberAttempt> unlinked(std::vector<MemberAttempt> attempts);
  // One that succeeded must have been synced. It is logged, and then gets the link.
  void record(const std::vector<MemberAttempt>& attempts);
  void log(const std::string& lines);

 private:
  void name_own_files(const ensemble::Run& run);
  void shut_out_earlier_runs();
  bool lacks_link(const std::string& member, const ensemble::Attempt& attempt);
  void make_links(const std::vector<MemberAttempt>& attempts);
  // Throws an error about `name`, or says that the run has lost the folder.
  [[noreturn]] void explain(const std::string& name, int error);
  void find_unrecorded(ensemble::Member& member, std::uint32_t last_run);
  ensemble::History require_own(std::optional<ensemble::History> history) const;
  // Calls make(draft), and gives what it made the name `name`.
  template <class Make>
  void publish(const std::string& name, Make make);
  void publish_mark(const std::string& name, const std::string& text);

  FileTree& files_;
  const std::uint32_t run_;
  const MachineId self_;
  std::string drafts_;  // these two once the run's start is known
  std::string log_;
  std::atomic<std::uint64_t> drafts_made_ = 0;
  bool has_log_ = false;
  bool log_may_be_torn_ = false;
};

}  // namespace tidelock::launch
