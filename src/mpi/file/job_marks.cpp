#include "mpi/file/job_marks.hpp"

#include <unistd.h>

#include <cstring>

#include "base/scramble.hpp"
#include "mpi/file/guard.hpp"
#include "mpi/file/lock_check.hpp"
#include "mpi/port/new_ranks.hpp"
#include "mpi/port/port.hpp"
#include "mpi/port/worlds.hpp"

namespace tidelock::mpi::file {
namespace {

using Topic = port::Canvass::Topic;

// No other family shares a window's lock with this one.
std::uint64_t subject_of(const Storage& file) {
  return scramble(file.inode()) + (port::my_rank() - port::number_in_family(port::my_rank()));
}

std::uint64_t subject_of_use(const Storage& file) { return ~subject_of(file); }

}  // namespace

JobMarks::~JobMarks() {
  if (!own_) return;
  const port::Entry entry;
  own_.reset();
}

// A mark is this and then the path, which the folder may lose.
const std::string& JobMarks::folder_label() {
  if (folder_label_.empty())
    folder_label_ = formatted("{:x} ", Identity::of(file_.folder()).value_or(Identity{}).inode);
  return folder_label_;
}

bool JobMarks::try_set() {
  const port::Entry entry;
  if (!own_) {
    own_ = std::make_unique<port::Canvass>(Topic::kAddMark, subject_of(file_),
                                           folder_label() + file_.folder());
  }
  port::poll();
  bool is_everywhere = use_.lock()->ask(port::my_rank()) != nullptr;
  for (const auto& [rank, has_survivor] : port::contacts()) {
    if (!has_survivor || own_->ask(rank) != nullptr) continue;
    is_everywhere = false;
    if (port::expelled() || is_silent(rank, patience_at(file_))) {
      throw Error(MPI_ERR_IO, "it takes no extended attribute, and machine {} does not answer",
                  port::machine_of(rank));
    }
  }
  return is_everywhere;
}

std::shared_ptr<const void> JobMarks::begin_use() {
  const port::Entry entry;
  std::shared_ptr<port::Canvass> use = use_.lock();
  if (use) return use;
  use.reset(new port::Canvass(Topic::kAddMark, subject_of_use(file_)), [](port::Canvass* ended) {
    const port::Entry ending;
    delete ended;
  });
  use_ = use;
  return use;
}

// A rank that begins a use after this has yet to confirm its windows' locks.
bool JobMarks::is_in_use_anywhere() const {
  port::Canvass engines(Topic::kListMarks, subject_of_use(file_));
  bool may_be = false;
  port::wait_until([&] {
    bool is_complete = true;
    for (const auto& [rank, has_survivor] : port::contacts()) {
      if (!has_survivor) continue;
      const port::Canvass::Answer* list = engines.ask(rank);
      is_complete &= list != nullptr;
      may_be |= list != nullptr ? list->text.starts_with(wire::Canvass::kOfLiveRank)
                                : is_silent(rank, Patience::kBounded) || port::expelled();
    }
    return may_be || is_complete;
  });
  return may_be;
}

void JobMarks::refresh() {
  if (!file_.is_regular() || file_.is_local() || file_.needs_locks()) return;
  const port::Entry entry;
  port::Canvass engine(Topic::kListMarks, subject_of(file_));
  const port::Canvass::Answer* list = nullptr;
  port::wait_until(
      [&] { return (list = engine.ask(port::my_rank())) != nullptr || port::expelled(); });
  if (list == nullptr) return;
  if (list->value != 0) {
    throw Error(MPI_ERR_FILE_IN_USE, "{} is being changed from too many folders", file_.path());
  }
  std::vector<Folder> folders;
  for (std::size_t at = 0; at < list->text.size(); at += std::strlen(&list->text[at]) + 1) {
    const std::string_view mark(&list->text[at + 1]);
    const std::string_view path = mark.substr(mark.find(' ') + 1);
    if (path == file_.folder() || mark.starts_with(folder_label())) continue;
    Folder& folder = folders.emplace_back(
        Folder{std::string(path), list->text[at] == wire::Canvass::kOfLiveRank});
    if (folder.may_be_in_use && holds_window_lock() && access(folder.path.c_str(), X_OK) != 0) {
      folder.may_be_in_use = is_in_use_anywhere();
    }
  }
  elsewhere_ = std::move(folders);
}

std::vector<JobMarks::Folder> JobMarks::elsewhere() const {
  const port::Entry entry;
  return elsewhere_;
}

}  // namespace tidelock::mpi::file
