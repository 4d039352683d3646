// How a job gets its checkpoint folder, or an ensemble its own, before any rank starts.
//
// The first machine puts a file there as soon as it is up, so that the others wait for it. Once no
// earlier job lives, it makes the owner's file, which has the job's number and a token of this run
// alone. Each other machine must find that file, so none takes a copy of the folder for it.
#pragma once

#include "launch/folder/folder_owner.hpp"

namespace tidelock::launch {

// These four do nothing in a job without such a folder.
// For the first machine's agent. Throws UserError.
void begin_folder_claim(const Plan& plan);
// For any machine, between that and the start of the first one's engine. Throws UserError.
void require_begun_claim(const Plan& plan);
// Undoes the first, if the engine was killed before it had taken it.
void abandon_folder_claim(const Plan& plan);
// For the agent of a host that joins the running job, and is the plan's last. Throws UserError.
void join_folder_claim(const Plan& plan);
// Whether a living job has the folder at `path`, if its lock can tell.
std::optional<bool> is_held(const std::string& path);

class FolderClaim {
 public:
  // What the first machine does with the folder.
  struct Use {
    // Higher than that of any job which has left something there.
    std::function<std::uint32_t(engine::Folder&)> draw_number;
    std::function<void(engine::Folder&, std::uint32_t number)> open;
  };

  // Blocks until the job has the folder. Throws std::runtime_error, with a message for the user.
  FolderClaim(const Plan& plan, MachineId self, const Say& say, const Use& use);

  engine::Folder& folder() const { return *folder_; }
  // See engine::Session. Only the first machine has it before the roll call.
  const std::optional<Key>& run() const { return run_; }
  // For each other machine. Throws std::runtime_error unless that run has the folder.
  void find_run(const Key& run);
  // Returns the job's number. It comes after the roll call.
  std::uint32_t hold();
  const std::string& own_file() const { return own_file_; }
  // Changes the date of the owner's file. It blocks, and any thread may call it.
  void show_life() const;
  // The job is over, so the next need not ask after it. It waits a second at most.
  void release();

 private:
  void take(const Say& say, const Use& use);
  void await_first_machine();

  const Plan& plan_;
  const MachineId self_;
  std::optional<Key> run_;
  engine::Folder* folder_ = nullptr;  // lasts as long as the process
  std::string own_file_;
  Fd held_;
};

}  // namespace tidelock::launch
