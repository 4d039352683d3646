// The files under an ensemble's folder, by relative name. Tests put a model in their place.
#pragma once

#include <fcntl.h>

#include <atomic>
#include <optional>

#include "base/fd.hpp"
#include "launch/system/text.hpp"
#include "protocol/disk/files.hpp"

namespace tidelock::launch {

// Every call may block for long, and any thread may make one. All throw protocol::disk::FileError.
class FileTree {
 public:
  // These three give nothing if it is not there.
  virtual std::optional<std::string> read(const std::string& name) = 0;
  virtual std::optional<std::string> read_link(const std::string& name) = 0;
  virtual Strings list(const std::string& folder) = 0;
  // Whether it is, or holds, anything but empty files and folders.
  virtual bool holds_data(const std::string& name) = 0;

  // Makes the file if need be.
  virtual void append(const std::string& name, std::string_view text) = 0;
  // Unless it is there.
  virtual void make_folder(const std::string& name) = 0;
  virtual void make_link(const std::string& name, const std::string& target) = 0;
  // In one step. It replaces anything but a folder that holds something.
  virtual void rename(const std::string& from, const std::string& to) = 0;
  // With all that it holds, if it is there.
  virtual void remove(const std::string& name) = 0;

  // Makes a file's contents, or a folder's own names, survive a power cut.
  virtual void sync(const std::string& name) = 0;
  // The same for a folder and all that is under it, without following links.
  virtual void sync_all(const std::string& folder) = 0;

  virtual std::string path_of(const std::string& name) const = 0;

 protected:
  ~FileTree() = default;
};

class RealFileTree final : public FileTree {
 public:
  explicit RealFileTree(std::string root) : root_(std::move(root)) {}

  std::optional<std::string> read(const std::string& name) override;
  std::optional<std::string> read_link(const std::string& name) override;
  Strings list(const std::string& folder) override;
  bool holds_data(const std::string& name) override;
  void append(const std::string& name, std::string_view text) override;
  void make_folder(const std::string& name) override;
  void make_link(const std::string& name, const std::string& target) override;
  void rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  void sync(const std::string& name) override;
  void sync_all(const std::string& folder) override;
  std::string path_of(const std::string& name) const override;

  // From now on rename() throws kTakenOver if another folder, such as a backup, has this path.
  void keep_to_present_folder() { present_ = open(".", O_RDONLY); }
  std::uint64_t syncs_done() const { return syncs_done_; }

 private:
  void insist(const std::string& name, int error) const;
  Fd open(const std::string& name, int flags) const;
  // For an error in syncing. Throws it unless nothing is lost.
  void excuse(const std::string& name, const protocol::disk::FileError& error) const;

  const std::string root_;
  Fd present_;
  std::atomic<std::uint64_t> syncs_done_ = 0;
};

}  // namespace tidelock::launch
