// An ensemble's folder: how it is read, how a run takes it over, and what a run writes there.
// docs/ensemble-format.md describes it. Every call here may block, and throws FileError.
//
// Within a run, any machine may write, since all write only what a majority has decided. Between
// runs, whatever counts is renamed into place from a subfolder that the next run removes first.
#pragma once

#include "base/ids.hpp"
#include "launch/ensemble/file_tree.hpp"
#include "launch/ensemble/history_text.hpp"

namespace tidelock::launch {

// The subfolder with the files of the runs.
inline constexpr const char* kRunFiles = ".tidelock";

// At any time, also during a run. None if no run has begun there.
std::optional<ensemble::History> read_history(FileTree& files);
// Throws UserError if the folder was made for another.
void require_model(const FileTree& files, const ensemble::History& history,
                   const ensemble::Model& model);
std::uint32_t next_run_number(FileTree& files);

// Relative to the folder.
std::string attempt_folder(const std::string& member, std::uint32_t number);
std::string prepared_file(const std::string& member, std::uint32_t number);

// One machine's access to the folder. Threads may use different methods at once.
class StateFolder {
 public:
  StateFolder(FileTree& files, std::uint32_t run, MachineId self);

  // For one machine, before the rest. From here on no earlier run starts or marks anything.
  void begin_run(const ensemble::Model& model, const ensemble::Run& run, const Strings& members,
                 bool retry_failed);

  // These four throw FileError::kTakenOver once a later run has begun.
  void confirm();
  // What it returns survives a power cut.
  ensemble::History read();
  // Unless it is there. Returns the latest earlier attempt that was prepared, or 0.
  std::uint32_t make_attempt(const std::string& member, std::uint32_t number);
  // Syncs the attempt's files, and then makes the link, unless it is there.
  void mark_done(const std::string& member, std::uint32_t number);

  void log(std::string_view lines);

 private:
  void shut_out_earlier_runs();
  void find_unrecorded(ensemble::Member& member, std::uint32_t last_run);
  // Calls make(draft), and gives what it made the name `name`.
  template <class Make>
  void publish(const char* kind, const std::string& name, Make make);

  FileTree& files_;
  const std::uint32_t run_;
  const MachineId self_;
  const std::string drafts_;
  bool has_log_ = false;
};

}  // namespace tidelock::launch
