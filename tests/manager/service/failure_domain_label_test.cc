#include "manager/service/servers/failure_domain_label.h"

#include <gtest/gtest.h>

namespace seamfs {
namespace {

TEST(FailureDomainLabelTest, SpellingsOfOneLabelHaveOneKey) {
  for (const char* label :
       {"r\u00e9seau\u00a0a-1", "re\u0301seau a-1", "R\u00c9SEAU A-1", "r\u00e9seau a\u20131",
        " r\u00e9seau \ta-1\n", "\ufeffr\u00e9seau a\u200b-1", "r\u00e9seau\ta-\uff11"}) {
    EXPECT_EQ(normalize_domain_label(label), normalize_domain_label("r\u00e9seau a-1")) << label;
  }
}

TEST(FailureDomainLabelTest, CyrillicAndGreekHomoglyphsHaveTheLatinKey) {
  for (const char* label : {"r\u0430\u0441k-B", "rack-\u0412", "R\u0391C\u039a-\u0392"}) {
    EXPECT_EQ(normalize_domain_label(label), normalize_domain_label("rack-b")) << label;
  }
}

TEST(FailureDomainLabelTest, DifferentLabelsHaveDifferentKeys) {
  for (const auto& [first, second] : {std::pair<std::string, std::string>{"rack-1", "rack-l"},
                                      {"rack-1-11", "rack-11-1"},
                                      {"rack 1 11", "rack 11 1"},
                                      {"r\u00e5d", "r\u00e4d"},
                                      {"\u673a\u67b6\u4e00", "\u673a\u67b6\u4e8c"},
                                      {"rack\xe9", "rack\xe8"}}) {
    EXPECT_NE(normalize_domain_label(first), normalize_domain_label(second)) << first;
  }
}

}  // namespace
}  // namespace seamfs
