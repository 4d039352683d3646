// The files of one checkpoint folder, as the logic needs them. Every call may block for long, and
// any thread may make one. Names are relative to the folder.
#pragma once

#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/ids.hpp"

namespace tidelock::protocol::disk {

// What every call here throws. Its text names the file.
class FileError : public std::runtime_error {
 public:
  static constexpr int kDamaged = -1;       // it is there, but is not what was written
  static constexpr int kLaterVersion = -2;  // of the format
  static constexpr int kTakenOver = -3;     // by a later writer of the folder
  static constexpr int kUnmatched = -4;     // the two copies of the catalog
  static constexpr int kReplaced = -5;      // the folder, by another of its name

  // `code` is one of those, or an errno.
  FileError(const std::string& path, int code);

  int code() const { return code_; }
  // The file is gone or spoilt. Other errors may pass.
  bool is_loss() const;

 private:
  int code_;
};

class Files {
 public:
  class Output {
   public:
    virtual ~Output() = default;
    virtual void append(Bytes bytes) = 0;
    // Makes the contents survive a power cut, but not yet the name. Nothing may follow it.
    virtual void sync() = 0;
  };

  class Input {
   public:
    virtual ~Input() = default;
    virtual std::uint64_t size() = 0;
    // A file that ends too soon is damaged.
    virtual void read(std::uint64_t offset, MutableBytes bytes) = 0;
  };

  // These two fail if the name is taken.
  virtual std::unique_ptr<Output> create(const std::string& name) = 0;
  virtual void make_folder(const std::string& name) = 0;

  virtual std::unique_ptr<Input> open(const std::string& name) = 0;
  virtual std::vector<std::string> list() = 0;
  // In one step, and in place of whatever has that name.
  virtual void rename(const std::string& from, const std::string& to) = 0;
  // A file or an empty folder, if it is there.
  virtual void remove(const std::string& name) = 0;
  // Makes the changes to the folder's own names survive a power cut.
  virtual void sync_names() = 0;

  // Throws if that file is gone, or the folder's path now leads to another folder.
  virtual void require_in_place(const std::string& name) { open(name); }

  virtual std::uint64_t random_number() = 0;

  // For people.
  virtual std::string path_of(const std::string& name) const = 0;
  virtual std::int64_t seconds_since_1970() const = 0;

 protected:
  ~Files() = default;
};

// For any file but a pack. One of gigabytes counts as damaged, so that it cannot fill the memory.
std::vector<std::byte> read_whole(Files& files, const std::string& name);

}  // namespace tidelock::protocol::disk
