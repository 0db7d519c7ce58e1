// Computes the pages of sections whose values follow from the head of the image, which is cheaper than reading them:
// the codes of a cluster key or of unique strings, and the offsets of strings of one length.
#pragma once

#include "scan/image_file.hpp"

namespace splitplan {

/// `section` is a member of `header`.
bool IsDerivedSection(const ImageHeader& header, const ImageSection& section);

/// Writes the pages of `range`, which lie in the derived `section`, to their offsets in `image`.
void ComputePages(const ImageHeader& header, const char* head, const ImageSection& section, PageRange range,
                  char* image);

}  // namespace splitplan
