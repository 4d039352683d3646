#include "launch/folder/folder_claim.hpp"

#include <fcntl.h>

#include <filesystem>
#include <future>
#include <thread>

#include "base/clock.hpp"
#include "base/format.hpp"
#include "engine/net/proof.hpp"
#include "launch/ensemble/state_folder.hpp"
#include "launch/system/files.hpp"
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

// The same on every host, before any port is known.
std::string token_of(const Plan& plan) {
  const std::string text = "checkpoint folder " + plan.commands;
  const Key hash = engine::keyed_hash(plan.key, std::as_bytes(std::span(text)));
  return formatted("{:02x}", fmt::join(hash.begin(), hash.begin() + kTokenBytes, ""));
}

std::string starting_file(const std::string& token) { return "starting-" + token; }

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

// So that a new folder's own name survives a power cut.
void make_folders(const std::filesystem::path& path) {
  if (std::filesystem::exists(path)) return;
  make_folders(path.parent_path());
  std::filesystem::create_directory(path);
  engine::Folder(path.parent_path()).sync_names();
}

}  // namespace

void begin_folder_claim(const Plan& plan) try {
  if (given_path(plan).empty()) return;
  make_folders(claimed_path(plan));
  engine::Folder(claimed_path(plan))
      .open_descriptor(starting_file(token_of(plan)), O_WRONLY | O_CREAT);
} catch (const std::runtime_error& error) {
  const auto* failure = dynamic_cast<const std::system_error*>(&error);
  throw UserError(formatted("cannot keep {} in {}: {}",
                            plan.is_ensemble() ? "an ensemble" : "checkpoints", given_path(plan),
                            failure != nullptr ? failure->code().message() : error.what()));
}

void abandon_folder_claim(const Plan& plan) {
  if (given_path(plan).empty()) return;
  std::error_code ignored;  // the file is empty, and harms no later job
  std::filesystem::remove(claimed_path(plan) + "/" + starting_file(token_of(plan)), ignored);
}

// The job may outlive all the machines that its owner's file has named so far.
void join_folder_claim(const Plan& plan) {
  if (given_path(plan).empty()) return;
  if (std::error_code absent; std::filesystem::is_directory(claimed_path(plan), absent)) {
    engine::Folder folder(claimed_path(plan));
    for (const std::string& name : folder.list()) {
      if (number_in(name) == 0 || !name.ends_with(token_of(plan))) continue;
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
  const Strings names = folder.list();
  const auto last = std::ranges::max_element(names, {}, number_in);
  if (last == names.end() || number_in(*last) == 0) return false;
  return owner_lives(folder, *last);
}

FolderClaim::FolderClaim(const Plan& plan, MachineId self, const Say& say, const Use& use)
    : plan_(plan), token_(token_of(plan)) {
  if (self != 0) {
    await_first_machine();
    return;
  }
  folder_ = new engine::Folder(claimed_path(plan));
  try {
    take(say, use);
  } catch (const std::runtime_error&) {
    folder_->remove(starting_file(token_));
    throw;
  }
}

// The number is drawn first, so that of two jobs that have both found the folder free, one fails to
// make its subfolder. The owner's file comes before that subfolder, so a job that draws the next
// number finds the owner too.
void FolderClaim::take(const Say& say, const Use& use) {
  const std::uint32_t job = use.draw_number(*folder_);
  const Strings names = folder_->list();
  for (const std::string& name : names) {
    if (number_in(name) != 0) await_end_of_owner(plan_, *folder_, name, number_in(name), say);
  }
  // On a full disk it says nothing, and the job can still restore.
  write_all(folder_->open_descriptor(starting_file(token_), O_WRONLY | O_CREAT | O_TRUNC).get(),
            describe_owner(plan_));
  held_ = hold_owner_file(*folder_, starting_file(token_));
  const std::string own = owner_file(job, token_);
  folder_->rename(starting_file(token_), own);
  try {
    folder_->make_folder(name_of(disk::Tenure{job, 0}));
  } catch (const FileError& error) {
    folder_->remove(own);
    if (error.code() != EEXIST) throw;
    throw std::runtime_error(given_path(plan_) + " is in use by a job that has just started");
  }
  use.open(*folder_, job);
  for (const std::string& name : names) {
    if (number_in(name) != 0 && name != own) folder_->remove(name);
  }
}

std::uint32_t FolderClaim::find_number() {
  std::uint32_t job = 0;
  for (const std::string& name : folder_->list()) {
    if (name.ends_with(token_)) job = std::max(job, number_in(name));
  }
  return job;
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
    if (folder_ == nullptr && !std::filesystem::exists(claimed_path(plan_))) continue;
    if (folder_ == nullptr) folder_ = new engine::Folder(claimed_path(plan_));
    const Strings names = folder_->list();
    if (std::ranges::count(names, starting_file(token_)) != 0) {
      seen = true;
      deadline = std::min(read_clock() + 1s, last);
    } else if (find_number() != 0) {
      return;
    }
  }
  const std::string& first = plan_.hosts[0].name;
  if (seen)
    throw std::runtime_error(
        formatted("{} is in use, or {} has failed to take it", given_path(plan_), first));
  throw std::runtime_error(
      formatted("{} is not shared with {}{}; {} needs a file system that every machine sees",
                given_path(plan_), first, plan_.self ? ", or that host has not started" : "",
                plan_.is_ensemble() ? "--state" : "--checkpoint-dir"));
}

std::uint32_t FolderClaim::hold() {
  number_ = find_number();
  if (number_ == 0) throw FileError(given_path(plan_), FileError::kTakenOver);
  if (!held_) held_ = hold_owner_file(*folder_, owner_file(number_, token_));
  return number_;
}

void FolderClaim::release() {
  std::packaged_task<void()> remove(
      [folder = folder_, name = owner_file(number_, token_)] { folder->remove(name); });
  const std::future<void> removed = remove.get_future();
  try {
    std::thread(std::move(remove)).detach();
  } catch (const std::system_error&) {
    return;  // the next job then finds out for itself that this one has ended
  }
  removed.wait_for(1s);
}

}  // namespace tidelock::launch
