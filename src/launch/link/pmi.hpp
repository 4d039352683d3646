// Slurm's PMI-2 library, by which the tasks of a step tell each other who they are. It is loaded
// only here, so that nothing else needs Slurm.
#pragma once

#include <string>

namespace tidelock::launch {

// Every call throws UserError.
class Pmi {
 public:
  Pmi();

  int rank() const { return rank_; }
  int size() const { return size_; }
  void put(const std::string& name, const std::string& text);
  // Returns when every task has called it. What they put before can then be had.
  void fence();
  std::string get(const std::string& name) const;
  // One task of each node may tell the others there, before a fence.
  void tell_node(const std::string& text);
  std::string told_to_node() const;
  void finish();

 private:
  template <class... Arguments>
  void call(const char* name, Arguments... arguments) const;

  void* library_;
  int rank_ = 0;
  int size_ = 0;
};

}  // namespace tidelock::launch
