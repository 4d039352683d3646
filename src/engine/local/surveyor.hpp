// Surveys one rank's mappings for all of its dynamic windows. Each of those adds a mapping, so a
// survey for each would take quadratic time. Any thread may call it.
#pragma once

#include <memory>

#include "engine/local/file_pages.hpp"

namespace tidelock::engine {

class Surveyor {
 public:
  // Where the rank counts the changes of one window.
  using Count = std::atomic<std::uint64_t>;
  struct Survey {
    std::shared_ptr<const FilePages> pages;
    std::uint64_t changes;  // that the window had had before it began
  };

  void add(const Count& count);
  void remove(const Count& count);

  Survey latest(const Count& count);
  // Whether surveys have lately taken under a tenth of the time, or none was made for 100 ms.
  bool has_time();
  // One that fails changes nothing.
  bool survey(const std::string& folder);

 private:
  Mutex mutex_;
  std::map<const Count*, std::uint64_t> changes_;
  std::shared_ptr<const FilePages> pages_ = std::make_shared<FilePages>();
  Time rests_until_{};
};

}  // namespace tidelock::engine
