// A lossless code for smooth fields of 8-byte numbers. Each word is predicted from up to six before
// it, and only the low bits of the error are kept. See journal/smaller-saves.md.
#pragma once

#include "base/buffer.hpp"

namespace tidelock {

// Fills `coded` and returns true, unless that would save less than a fifth. Most such data is
// turned down after a look at a sample.
bool squeeze(Bytes plain, Buffer& coded);
// False if `coded` is nonsense, or stands for more than `most` bytes.
bool unsqueeze(Bytes coded, std::size_t most, Buffer& plain);

}  // namespace tidelock
