// What lock_marks.hpp does, for a file that takes no extended attributes. Every engine of the job
// keeps these marks instead, from a rank's first use of a hidden file until it closes the real one.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "mpi/port/canvass.hpp"

namespace tidelock::mpi::file {

class Storage;

// Each method takes the library lock.
class JobMarks {
 public:
  struct Folder {
    std::string path;
    bool may_be_in_use;  // by a live rank
  };

  explicit JobMarks(const Storage& file) : file_(file) {}
  ~JobMarks();
  JobMarks(const JobMarks&) = delete;
  JobMarks& operator=(const JobMarks&) = delete;

  // While this lives, a rank may try for the hidden file and have it. It spans all of a call's
  // tries, or each would begin by waiting for the engine.
  std::shared_ptr<const void> begin_use();
  // During a use. Marks the file with its folder, and returns whether every engine has that yet. It
  // never waits, and throws if an engine is silent for longer than the file's patience.
  bool try_set();
  // Waits for this machine's engine, and for the others if a marked folder is out of reach.
  void refresh();
  // As of then, apart from the file's own folder.
  std::vector<Folder> elsewhere() const;

 private:
  const std::string& folder_label();
  bool is_in_use_anywhere() const;

  const Storage& file_;
  std::string folder_label_;
  std::unique_ptr<port::Canvass> own_;
  std::weak_ptr<port::Canvass> use_;  // a mark at this machine's engine alone
  std::vector<Folder> elsewhere_;
};

}  // namespace tidelock::mpi::file
