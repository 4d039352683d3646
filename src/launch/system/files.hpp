// Blocking reads and writes, pipes, and the limit on descriptors.
#pragma once

#include <sys/resource.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/fd.hpp"

namespace tidelock::launch {

struct Pipe {
  Fd read;
  Fd write;
};

Pipe make_pipe();
std::size_t unread_bytes(const Fd& pipe);
void set_nonblocking(int fd);
std::string read_to_end(int fd);
// Throws UserError, with a message that calls the file `what`.
std::string read_file(const std::string& path, std::string_view what);
// Returns 0, or the errno that stopped it.
int write_all(int fd, std::string_view text);
// An unnamed file that holds `text`, for another process to read at its own pace.
Fd file_holding(std::string_view text);
Fd open_null();
// Opens /dev/null on whichever of the standard descriptors is closed, so that nothing else does.
void fill_standard_descriptors();
// Takes up every free descriptor below `floor`, for good.
void occupy_descriptors_below(int floor);

std::vector<int> open_descriptors();
// Throws UserError unless this process can open `count` more, which it needs for `purpose`.
void require_descriptors(std::size_t count, std::string_view purpose);
// Raises the soft limit to the hard one.
void raise_descriptor_limit();
// For a child: puts back the limit that this program was started with.
void restore_descriptor_limit();

}  // namespace tidelock::launch
