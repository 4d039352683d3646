#include "mpi/file/job_marks.hpp"

#include <cstring>

#include "base/scramble.hpp"
#include "mpi/file/guard.hpp"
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
  bool is_everywhere = true;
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
  elsewhere_.clear();
  for (std::size_t at = 0; at < list->text.size(); at += std::strlen(&list->text[at]) + 1) {
    const std::string_view mark(&list->text[at + 1]);
    const std::string_view path = mark.substr(mark.find(' ') + 1);
    if (path == file_.folder() || mark.starts_with(folder_label())) continue;
    elsewhere_.push_back({std::string(path), list->text[at] == wire::Canvass::kOfLiveRank});
  }
}

std::vector<JobMarks::Folder> JobMarks::elsewhere() const {
  const port::Entry entry;
  return elsewhere_;
}

}  // namespace tidelock::mpi::file
