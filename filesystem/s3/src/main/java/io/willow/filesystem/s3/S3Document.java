package io.willow.filesystem.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** An element of an XML reply. */
record S3Document(String name, String text, List<S3Document> children) {
  private static final int MAX_DEPTH = 16;

  /** Throws an {@link IOException}, which is retried, for a truncated reply. */
  static S3Document parse(byte[] content) throws IOException {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty("jdk.xml.maxElementDepth", MAX_DEPTH);
    try {
      // S3 sends white space to keep the connection of a slow operation open.
      XMLStreamReader reader =
          factory.createXMLStreamReader(new StringReader(new String(content, UTF_8).strip()));
      reader.nextTag();
      return readElement(reader);
    } catch (XMLStreamException e) {
      throw new IOException("invalid XML in the reply", e);
    }
  }

  private static S3Document readElement(XMLStreamReader reader) throws XMLStreamException {
    String name = reader.getLocalName();
    StringBuilder text = new StringBuilder();
    List<S3Document> children = new ArrayList<>();
    while (reader.next() != XMLStreamConstants.END_ELEMENT) {
      if (reader.isStartElement()) {
        children.add(readElement(reader));
      } else if (reader.isCharacters()) {
        text.append(reader.getText());
      }
    }
    return new S3Document(name, text.toString(), children);
  }

  /** Returns the text of the first child named {@code childName}, or an empty string. */
  String getText(String childName) {
    return children.stream()
        .filter(child -> child.name.equals(childName))
        .map(S3Document::text)
        .findFirst()
        .orElse("");
  }
}
