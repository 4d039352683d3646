#include "launch/folder/folder_claim.hpp"

#include <fcntl.h>
#include <sodium.h>
#include <sys/stat.h>

#include <filesystem>
#include <thread>

#include "base/clock.hpp"
#include "base/format.hpp"
#include "engine/net/proof.hpp"
#include "launch/ensemble/state_folder.hpp"
#include "launch/system/files.hpp"
#include "launch/system/patience.hpp"
#include "launch/system/user_error.hpp"
#include "protocol/disk/names.hpp"

namespace tidelock::launch {
namespace {

namespace disk = protocol::disk;
using disk::FileError;

constexpr std::size_t kTokenBytes = 8;
constexpr std::string_view kOwner = "job-";
constexpr Time kLookEvery = 10ms;

// An ensemble keeps its own files apart from its members.
std::string claimed_path(const Plan& plan) {
  return plan.is_ensemble() ? formatted("{}/{}", given_path(plan), kRunFiles) : given_path(plan);
}

std::string half_token(const Plan& plan, const std::string& text) {
  const Key hash = engine::keyed_hash(plan.key, std::as_bytes(std::span(text)));
  return formatted("{:02x}", fmt::join(hash.begin(), hash.begin() + kTokenBytes / 2, ""));
}

// The same on every host before they have met, but also for every run of this command and key.
std::string start_of_token(const Plan& plan) {
  return half_token(plan, "checkpoint folder " + plan.commands);
}

std::string token_of(const Plan& plan, const Key& run) {
  const std::string text = formatted("folder of run {:02x}", fmt::join(run, ""));
  return start_of_token(plan) + half_token(plan, text);
}

std::string starting_file(const Plan& plan) { return "starting-" + start_of_token(plan); }

std::string owner_file(std::uint32_t job, const std::string& token) {
  return formatted("{}{}-{}", kOwner, job, token);
}

// Zero if it is no owner's file. The folder may hold the user's files too.
std::uint32_t number_in(const std::string& name) {
  const std::string token = name.substr(name.rfind('-') + 1);
  if (!name.starts_with(kOwner) || token.size() != 2 * kTokenBytes ||
      token.find_first_not_of("0123456789abcdef") != std::string::npos)
    return 0;
  const auto job =
      static_cast<std::uint32_t>(std::strtoul(name.c_str() + kOwner.size(), nullptr, 10));
  return owner_file(job, token) == name ? job : 0;
}

// Of those whose token starts so. Empty if there is none.
std::string last_owner_file(const Strings& names, const std::string& token) {
  std::string last;
  for (const std::string& name : names) {
    const std::uint32_t job = number_in(name);
    if (job > number_in(last) && name.starts_with(owner_file(job, token))) last = name;
  }
  return last;
}

// An NFS client remembers that a name was missing, until its parent is opened again.
bool exists_by_now(const std::filesystem::path& path) {
  std::filesystem::path parent;
  for (const std::filesystem::path& part : path.parent_path())
    Fd(open((parent /= part).c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)).reset();
  return std::filesystem::exists(path);
}

std::string describe_unshared(const Plan& plan, const std::string& or_else) {
  return formatted("{} is not shared with {}{}; {} needs a file system that every machine sees",
                   given_path(plan), plan.hosts[0].name, or_else,
                   plan.is_ensemble() ? "--state" : "--checkpoint-dir");
}

// So that a new folder's own name survives a power cut.
void make_folders(const std::filesystem::path& path) {
  if (std::filesystem::exists(path)) return;
  make_folders(path.parent_path());
  std::filesystem::create_directory(path);
  engine::Folder(path.parent_path()).sync_names();
}

void await_owners(const Plan& plan, engine::Folder& folder, const Strings& names, const Say& say) {
  for (const std::string& name : names) {
    if (number_in(name) != 0) await_end_of_owner(plan, folder, name, number_in(name), say);
  }
}

// A job may be given the checkpoint folder of an ensemble, whose runs claim the one above it.
std::optional<std::filesystem::path> twin_of_claimed_path(const Plan& plan) {
  const std::filesystem::path path = std::filesystem::canonical(claimed_path(plan));
  if (plan.is_ensemble() && is_directory(path / kCheckpointFiles)) return path / kCheckpointFiles;
  if (path.filename() == kCheckpointFiles && path.parent_path().filename() == kRunFiles)
    return path.parent_path();
  return std::nullopt;
}

}  // namespace

void begin_folder_claim(const Plan& plan) try {
  if (given_path(plan).empty()) return;
  make_folders(claimed_path(plan));
  engine::Folder(claimed_path(plan)).open_descriptor(starting_file(plan), O_WRONLY | O_CREAT);
} catch (const std::runtime_error& error) {
  const auto* failure = dynamic_cast<const std::system_error*>(&error);
  throw UserError(formatted("cannot keep {} in {}: {}",
                            plan.is_ensemble() ? "an ensemble" : "checkpoints", given_path(plan),
                            failure != nullptr ? failure->code().message() : error.what()));
}

void require_begun_claim(const Plan& plan) {
  if (given_path(plan).empty() || exists_by_now(claimed_path(plan) + "/" + starting_file(plan)))
    return;
  throw UserError(
      formatted("on {}, {}", plan.hosts[plan.self.value()].name, describe_unshared(plan, "")), 1);
}

void abandon_folder_claim(const Plan& plan) {
  if (given_path(plan).empty()) return;
  std::error_code ignored;  // the file is empty, and harms no later job
  std::filesystem::remove(claimed_path(plan) + "/" + starting_file(plan), ignored);
}

// The job may outlive all the machines that its owner's file has named so far.
void join_folder_claim(const Plan& plan) {
  if (given_path(plan).empty()) return;
  if (std::error_code absent; std::filesystem::is_directory(claimed_path(plan), absent)) {
    engine::Folder folder(claimed_path(plan));
    if (const std::string name = last_owner_file(folder.list(), start_of_token(plan));
        !name.empty() && shows_living_owner(plan, folder, name, number_in(name))) {
      write_all(folder.open_descriptor(name, O_WRONLY | O_APPEND).get(), describe_new_owner(plan));
      return;
    }
  }
  throw UserError(formatted("it does not share the {} folder {}",
                            plan.is_ensemble() ? "ensemble's" : "checkpoint", given_path(plan)),
                  1);
}

std::optional<bool> is_held(const std::string& path) {
  engine::Folder folder(path);
  const std::string last = last_owner_file(folder.list(), "");
  return last.empty() ? false : owner_lives(folder, last);
}

FolderClaim::FolderClaim(const Plan& plan, MachineId self, const Say& say, const Use& use)
    : plan_(plan), self_(self) {
  if (self != 0) {
    await_first_machine();
    return;
  }
  randombytes_buf(run_.emplace().data(), sizeof(Key));
  folder_ = new engine::Folder(claimed_path(plan));
  try {
    take(say, use);
  } catch (const std::runtime_error&) {
    folder_->remove(starting_file(plan));
    throw;
  }
  folder_->remove(starting_file(plan));
}

// The number is drawn first, so that of two jobs that have both found the folder free, one fails to
// make its subfolder. The owner's file comes before that subfolder, so a job that draws the next
// number finds the owner too.
void FolderClaim::take(const Say& say, const Use& use) {
  const std::uint32_t job = use.draw_number(*folder_);
  const Strings names = folder_->list();
  await_owners(plan_, *folder_, names, say);
  if (const auto path = twin_of_claimed_path(plan_)) {
    engine::Folder twin(*path);
    await_owners(plan_, twin, twin.list(), say);
  }
  const std::string token = token_of(plan_, run_.value());
  const std::string draft = "starting-" + token;
  // On a full disk it says nothing, and the job can still restore.
  write_all(folder_->open_descriptor(draft, O_WRONLY | O_CREAT).get(),
            describe_owner(plan_, *folder_));
  held_ = hold_owner_file(*folder_, draft, self_);
  own_file_ = owner_file(job, token);
  folder_->rename(draft, own_file_);
  try {
    folder_->make_folder(name_of(disk::Tenure{job, 0}));
  } catch (const FileError& error) {
    folder_->remove(own_file_);
    if (error.code() != EEXIST) throw;
    throw std::runtime_error(given_path(plan_) + " is in use by a job that has just started");
  }
  use.open(*folder_, job);
  for (const std::string& name : names) {
    if (number_in(name) != 0) folder_->remove(name);
  }
}

// Under one launcher the first machine is up already. The second is for it to say why it has
// failed.
void FolderClaim::await_first_machine() {
  const Time patience = plan_.self ? from_seconds(plan_.limits.start_timeout_s) : 1s;
  const Time last =
      plan_.self ? read_clock() + patience + from_seconds(plan_.limits.expel_after_s) : Time::max();
  bool seen = false;
  // The last look starts after the deadline, since this process may have been held up until then.
  for (Time looked_at = read_clock(), deadline = looked_at + patience; looked_at < deadline;
       std::this_thread::sleep_for(kLookEvery)) {
    looked_at = read_clock();
    if (folder_ == nullptr && !exists_by_now(claimed_path(plan_))) continue;
    if (folder_ == nullptr) folder_ = new engine::Folder(claimed_path(plan_));
    const Strings names = folder_->list();
    if (std::ranges::count(names, starting_file(plan_)) != 0) {
      seen = true;
      deadline = std::min(read_clock() + 1s, last);
    } else if (!last_owner_file(names, start_of_token(plan_)).empty()) {
      return;
    }
  }
  const std::string& first = plan_.hosts[0].name;
  if (seen)
    throw std::runtime_error(
        formatted("{} is in use, or {} has failed to take it", given_path(plan_), first));
  throw std::runtime_error(
      describe_unshared(plan_, plan_.self ? ", or that host has not started" : ""));
}

void FolderClaim::find_run(const Key& run) {
  own_file_ = last_owner_file(folder_->list(), token_of(plan_, run));
  if (own_file_.empty()) {
    throw std::runtime_error(formatted("on {}, {}", plan_.hosts[self_].name,
                                       describe_unshared(plan_, ", but is an old copy")));
  }
}

std::uint32_t FolderClaim::hold() {
  if (!held_) held_ = hold_owner_file(*folder_, own_file_, self_);
  return number_in(own_file_);
}

// If it fails, a rival that reaches no host takes the folder, which spoils nothing.
void FolderClaim::show_life() const { futimens(held_.get(), nullptr); }

// If it fails, the next job finds out for itself that this one has ended.
void FolderClaim::release() {
  is_true_within(1s, [folder = folder_, name = own_file_] {
    folder->remove(name);
    return true;
  });
}

}  // namespace tidelock::launch
